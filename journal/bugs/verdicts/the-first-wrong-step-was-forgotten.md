# A verdict gave a later step than the first wrong one

**Found by** CI, where a test failed now and then (K87).

**How it showed.** A host gave NaN from step 5, and the verdict said "step 6, batch 19".

**Cause.** A rank kept its three latest lost comparisons. Steps of milliseconds pushed the first out
before a heartbeat had carried it.

**Fix.** It keeps the first of each kind too, so six at most. Waiting for a coordinator to
acknowledge each would also do, but the verdict is made again from heartbeats after a failover, and
must then find the same step.

**Test.** `test_the_first_loss_outlasts_any_number_of_steps_between_two_heartbeats`, which fails
without the fix.
