# On slow storage the sound writer sat out

**Found by** an independent model tester, as saves-15.

**How it showed.** Each sync took 1 s, and the script shared a metric at each checkpoint's step. The writer sat out after every checkpoint.

**Cause.** It wrote the metric's mean on the training thread, outside the section that allows for storage.

**Fix.** That write is inside the section.

**Test.** `test_a_writer_that_waits_for_slow_storage_says_so` in `tests/pytorch/test_writer_changes.py`.

**Cost.** Its twins wait for that one small file. A thread would spare them that, but a crash meanwhile would resume with the writer's own value in place of the mean.
