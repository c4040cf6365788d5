# A ramp of batch sizes skipped samples

**Found by** an independent model tester (clients-n13).

**How it showed.** One pass in phases with batches of 8 and 16 used 738 of 960 samples.

**Cause.** The job counts batches, and only a rerun's sampler was compared with the one before.

**Fix.** So is a later loop's, before its first update. To go on from the same sample would need a place in samples, and would change
the order of runs that have begun.

**Tests.** `test_a_later_phases_sampler_needs_another_seed_for_another_size`.
