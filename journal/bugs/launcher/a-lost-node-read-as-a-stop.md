# A job that was given up after a reboot read as stopped

**Found by.** An independent model tester, launch-m8.

**How it showed.** Slurm said FAILED, and `status` that nothing needed anyone.

**Cause.** The requeued script stopped its earlier job before it looked at its mark. The same tester saw that an orderly
reboot, which sends SIGTERM, would remove the mark.

**Fix.** The mark is read first. A signalled script removes it only if Slurm no longer takes the job to run.

**Test.** `tests/operator/test_slurm.py`.
