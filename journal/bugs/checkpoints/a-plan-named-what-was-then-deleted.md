# A plan named a checkpoint that its writer then deleted

**Found by** a second reading of the code, and listed as a known issue.

**How it showed.** A rollback in a script's last heartbeat failed the job. So did a full restart whose writer heard no coordinator, if no host looked in the folder within `join_timeout_s`.

**Cause.** A script's end pruned what it had listed, to save a wait. And the plan stopped waiting for the look that marks its checkpoint. See [deleting what may be named](../../deleting-what-may-be-named.md).

**Fix.** Only a job that is stopping prunes what it has listed, since no rollback is granted then. A plan for a writer that may thin waits for a look however long that takes: if no host can read the folder, none could restart from it.

**Test.** Two of `tests/decider/test_deleted_checkpoints.py` were expected failures.

**Cost.** A script that ends with more than `keep_checkpoints` waits for the ledger to record its last, and for 10 s if no coordinator answers.
