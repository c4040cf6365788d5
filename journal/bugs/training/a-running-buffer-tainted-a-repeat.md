# A running buffer in no `state_dict` got sound gradients called wrong

**Found by** an independent model tester (loops-50, K113).

**How it showed.** Both replicas lost a test at step 0.

**Cause.** Its first change is left by a rewind, since it may have filled a table. So the next
attempt began from it, and was compared all the same.

**Fix.** An attempt that changes it again is known to be tainted, is not compared, and is run once
more.

**Test.** `test_an_attempt_that_began_on_a_dropped_ones_running_buffer_is_known_not_to_count`.
