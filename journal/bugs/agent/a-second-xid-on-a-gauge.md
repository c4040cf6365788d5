# A GPU's second fault on an Xid gauge was ignored

**Found by.** An independent model tester, core-k2.

**How it showed.** The gauge went 48, 0 and 48, and the released host trained with the second fault.

**Cause.** The exporter repeats the value in the label `err_code`, which we took for part of the series. So the reset never
matched the first sighting.

**Fix.** That label is left out when series of that gauge are compared. Sightings on disk need no change.

**Test.** `tests/agent/test_what_outlasts.py`.
