# A second fatal Xid was ignored if another hardware Xid lay between

**Found by.** An independent model tester, core-q3.

**How it showed.** The gauge went 95, 94 and 95, with a release after the first. The spare got a place.

**Cause.** [An earlier fix](an-xid-gauge-that-moved-on.md) ended a sighting only on lines that are no hardware's.

**Fix.** Any other value of that series ends it, since the exporter gives only a GPU's latest Xid.

**Test.** `tests/agent/test_what_outlasts.py` with 94, seen to fail without the fix, and the case.
