# A validation set's sampler was refused

**Found by** an independent model tester (loops-40).

**How it showed.** `DistributedSampler(data, shuffle=False)` raised, though the loop trains by `step.batch`.

**Cause.** The constructor itself was refused.

**Fix.** It is only noted. What the loop reads is compared.

**Tests.** `test_a_sampler_that_divides_only_a_validation_set_is_not_refused`.
