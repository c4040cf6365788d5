# A host that was cut off returned to the pool at once

**Found by** an independent model tester, as verdicts-r1, on the fix for [a rack's lost uplink](a-cut-judged-as-a-whole.md).

**How it showed.** A rack was named and set aside. Half a second later its hosts returned to the pool, still cut off, and were given places.
One cut gave four plans, and both hosts ended in quarantine.

**Cause.** A host returns when it answers a probe. The new rule has a rack's hosts probe each other, and those probes were answered.

**Fix.** It also stays out while any host that is not itself set aside fails to reach it.

**Test.** `tests/recovery/test_returns.py`.

**Cost.** A prober that is cut off, and not set aside, can keep a sound host out until its probes lapse.
