# A later phase's scheduler got the last phase's count

**Found by** an independent model tester (clients-t17).

**How it showed.** Each phase built its own warm-up. After a rerun that left the job's phase at its top, the next had rates of 1, 12, 13 for
1, 2, 3.

**Cause.** The checkpoint's counts went to whatever scheduler of that class there was at the first loop.

**What failed.** We gave them only to those that exist as the job's phase ends, which mended that script. An independent model tester then
wrote `schedule = schedule or WarmUp(optimizer)` in the same place, and that one began again at 0 (torch-u7). A new process sees the same in
both: no scheduler until the later phase opens, and then a new one. So that is undone.

**Test.** `test_only_a_scheduler_that_outlasts_a_left_out_phase_gets_its_count` has both scripts. The first is an expected failure.
