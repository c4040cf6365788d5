# A rollback took a folder of late files for its checkpoint

**Found by** an independent model tester, as saves-7.

**How it showed.** A rollback to a listed step, at which a rerun had begun, failed the job and called the checkpoint damaged.

**Cause.** The rerun had left a late file in its own folder of that step. The list took the first complete folder of a step, and the rollback the first of any kind.

**Fix.** `Lineages.at_step` takes the first that has all its shards, in its own folder or in links to it.

**Test.** `test_a_rollback_takes_no_folder_of_late_files_for_its_checkpoint` in `tests/rank/test_folder.py`.
