# A power loss took a file that `job.write` had written

**Found by** an independent model tester, as scripts2-3.

**How it showed.** The power failed seconds after `job.write`. The rerun skipped the ended epoch, and exited 0 without its file.

**Cause.** The file's data was synced, and its rename was not.

**Fix.** The writer syncs the folder after the rename, and the parent of each folder that it has made.

**Test.** `test_a_files_name_and_its_new_folders_are_synced_before_the_write_returns` in `tests/pytorch/test_files.py`.

**Cost.** One more sync for each file.
