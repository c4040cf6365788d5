# A stop was lost in a restart

**Found by** an independent model tester (clients-k17).

**How it showed.** Replica 1 called `job.stop()` at a checkpoint's step, and the restarted job ran on.

**Cause.** Only the writer's request was saved.

**Fix.** Each replica leaves its own beside the checkpoint, with its metrics.

**Tests.** `test_a_stop_by_a_replica_that_does_not_save_outlasts_a_restart`.
