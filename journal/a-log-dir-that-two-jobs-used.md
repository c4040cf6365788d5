# A log folder that two jobs used

**Found by** an independent model tester (tools-b6), on real torchrun logs.

**How it showed.** Two jobs shared a `--log-dir`. `analyze` mixed their files, and missed a plain kill.

**Cause.** torchrun's folder for each job was taken for a random name that meant nothing.

**Fix.** Of one node's folders, the latest by its own clock is read. If one has no date, none is, and
the report says why. Where nodes share the folder, a rank that appears twice shows the earlier job.

**Test.** `test_a_log_dir_that_two_jobs_used` in `tests/analyze/test_innocents.py`.
