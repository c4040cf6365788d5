# A second fatal Xid was ignored if a harmless one lay between

**Found by.** An independent model tester, pool-m6.

**How it showed.** The gauge went 48, 13 and 48, with a release after the first.

**Cause.** Only 0 counted as a reset, though this gauge shows the last Xid of any kind.

**Fix.** Any value that is no fault ends the earlier sighting.

**Test.** `tests/agent/test_what_outlasts.py`.
