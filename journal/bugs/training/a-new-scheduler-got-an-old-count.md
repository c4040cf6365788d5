# A later phase's scheduler got the last phase's count

**Found by** an independent model tester (clients-t17).

**How it showed.** Each phase built its own warm-up. After a rerun that left the job's phase at its top, the next had rates of 1, 12, 13 for
1, 2, 3.

**Cause.** The checkpoint's counts went to whatever scheduler of that class there was at the first loop.

**Fix.** They go to those that exist as the job's phase ends.

**Cost.** Such a script that builds one scheduler for several phases, but only in a phase that it does not leave out, now starts it afresh.

**Tests.** `test_only_a_scheduler_that_outlasts_a_left_out_phase_gets_its_count`.
