# A restart without the checkpoint's writer was not checked

**Found by** an independent model tester (numbers-9).

**How it showed.** While the replica that had saved was parked, a restarted job applied 42 wrong
gradients and exited 0.

**Cause.** Only that replica was given the checkpoint's record of its next step.

**Fix.** `Start._expect_next_step` gives the record to any replica.

**Test.** `test_a_restart_without_the_checkpoints_writer_is_checked_too`. The job is now refused,
with no wrong gradient applied.
