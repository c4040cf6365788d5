# A spare was named because its folder of logs had been removed

**Found by.** An independent model tester (launch-14).

**How it showed.** "rank 1 on s0 failed by its own error", though no rank had run.

**Cause.** The folder was made only as the agent started, and an error in starting a rank is told as that rank's.

**Fix.** Each start makes the folder. Other errors, such as a full disk, do begin on that host, and still name it.

**Test.** `tests/agent/test_endings.py`.
