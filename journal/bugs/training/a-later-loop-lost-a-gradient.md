# A later loop's hard batch was replaced by its twin's

**Found by** an independent model tester (record-7).

**How it showed.** The second loop of a sound job of two replicas divided its data by replica. One
first batch was hard, and the other's gradient was applied in its place.

**Cause.** The first loop had made the job trusted, so the flagged replica lost its test. A loop that
was too noisy to be compared mended gradients in the same way.

**Fix.** A twin's result stands in only once twins have matched in this loop, or if the gradient is
beyond any design. Having matched in the same lines is not enough, since they may branch by phase.

**Test.** `test_and_then_a_hard_batch_is_not_replaced_by_the_other_replicas`, and the one after it.
