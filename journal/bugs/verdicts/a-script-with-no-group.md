# A healthy script with no process group got a verdict

**Found by.** An independent model tester (leads-3).

**How it showed.** "the job has been held up for 49 s", after its start-up time-out.

**Cause.** Two rules asked whether the script had begun to communicate, and the verdict at the deadline did not.

**Fix.** It asks too, unless a host is suspected.

**Test.** `tests/attribution/test_scope.py`.
