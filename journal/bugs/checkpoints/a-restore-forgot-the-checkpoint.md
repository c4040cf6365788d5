# After a restore, a job with an unmounted folder trained from step 0

**Found by** an independent model tester, as tools-k8.

**How it showed.** The backup knew of a checkpoint, and the mount point was empty. `start` exited 0.

**Cause.** A ledger that had lost records forgot its checkpoint, since the folder knows better. But that is all that the guard against an
empty folder has.

**Fix.** It is kept. A new job never loads by it, so the folder still decides.

**Test.** `test_a_restored_ledger_still_knows_that_the_folder_held_a_checkpoint` in `tests/decider/test_between_jobs.py`, seen to fail
without the fix, and the case.
