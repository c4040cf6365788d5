# The same data is not refused beside a generator in `own=`

**Found by** an independent model tester (clients-q9).

**How it showed.** Both replicas trained on the same samples, each with its own noise, and the job exited 0.

**Cause.** Items are not compared if a generator in `own=` might choose among them.

**What failed.** We took that exception out, and gave the check two loops with equal streams and generators that were seeded apart. One
added its draws as noise, and the other chose its samples by them, which is sound. Both were refused. Their items and their generators'
states are equal at every step, so the exception stays.

We ran that pair again as whole jobs of two replicas, with `x[:4] + randn(generator=g)` and with `x[randperm(64, generator=g)[:4]]`. Both
exited 1, with the same refusal.

**Test.** `test_the_same_items_are_noticed_beside_a_generator_of_noise`, an expected failure.
