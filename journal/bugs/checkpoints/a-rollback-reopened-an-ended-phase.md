# A rollback opened a phase that had ended

**Found by** an independent model tester, as saves-14.

**How it showed.** A phase had ended by `job.stop()` at step 12. After a rerun and a rollback to that step, it went on to step 37.

**Cause.** Any checkpoint of another job counted as the start of a rerun, which goes on in a loop that was left early.

**Fix.** The ending stands if a rollback has named the checkpoint, and its own job had trained past it in that history. The rollback's mark shows that to every later process. The checkpoint at which a rerun had begun is still opened, as it was then.

**Test.** `test_a_rollback_knows_whether_a_checkpoints_own_job_trained_past_it` in `tests/rank/test_folder.py`, and the case.

**Not chosen.** To treat the restart as the job's own would take the checkpoint's totals, where the rerun's script may have others.
