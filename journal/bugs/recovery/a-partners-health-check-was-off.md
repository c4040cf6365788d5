# A partner's health check was off for as long as another host's test ran

**Found by** an independent model tester, as blame-10.

**How it showed.** A spare helped with a diagnosis, fell ill while the other host ran the site's command, and got a place 44 s after its
last check.

**Cause.** Its results were only in its heartbeats, so coordinators kept asking for them, and being asked pauses the check. A pass never
aged.

**Fix.** If the site's command takes over 2 s, an `Exchanged` record keeps the results and frees the partners. A pass vouches only for the
check's interval and time-out. A host that a plan takes from a long test ends that test, and starts no rank until it has passed again.

**Test.** `test_a_partner_is_left_alone_once_its_exchanges_are_over` in `tests/pool/test_failures.py`, seen to fail without the fix, and the
case.

**Rejected.** Taking a host under a long test out of the pool would park replicas during every burn-in.

**Cost.** One more record for such a diagnosis, and one health check before such a host's ranks start.
