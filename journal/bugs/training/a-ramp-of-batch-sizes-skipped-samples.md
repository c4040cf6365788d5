# A ramp of batch sizes skipped samples

**Found by** an independent model tester (clients-n13).

**How it showed.** One pass in phases with batches of 8 and 16 used 738 of 960 samples.

**Cause.** The job counts batches, and only a rerun's sampler was compared with the one before.

**Fix.** So is a later loop's, before its first update. To go on from the same sample would need a place in samples, and would change
the order of runs that have begun.

**What the fix broke.** An independent model tester found that a second sampler for the log was refused (torch-p10). Only one that is read
at `step.batch`, in the old one's stead, now is.

**Tests.** `test_a_later_phases_sampler_needs_another_seed_for_another_size`.
