# `run --config` exited 0 without running its script

**Found by.** An independent model tester, clients-k11.

**How it showed.** Beside a coordinator with a new disk, it said that the job had stopped.

**Cause.** An empty page of the ledger was taken for its end, but that route is never confirmed. The site's first job then
looked new.

**Fix.** The end counts only once a confirmed status has no later slot.

**Test.** `tests/run/test_session.py`.
