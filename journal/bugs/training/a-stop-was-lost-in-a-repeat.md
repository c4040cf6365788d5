# A stop was lost in a repeat

**Found by** an independent model tester (clients-k9).

**How it showed.** A signal handler called `job.stop()` during a patrol, and the loop ran on for 360 steps.

**Cause.** The request belonged to its attempt.

**Fix.** It stands until a step has been decided with it.

**Tests.** `test_a_stop_outlasts_an_attempt_that_does_not_count`.
