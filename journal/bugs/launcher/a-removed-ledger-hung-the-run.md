# `run` hung if only its ledger was removed

**Found by.** An independent model tester, launch-m5.

**How it showed.** Every rank had exited 0, and the command ran on.

**Cause.** The fix for launch-3 looked only for the configuration. A new coordinator answered from an empty ledger, which
would never hold this job's end.

**Fix.** The command keeps the coordinator's folder open, and so sees that it was removed even if a new one has its name.

**Test.** `tests/run/test_own_failures.py`.
