# A coordinator that woke placed a spare that had gone meanwhile

**Found by** an independent model tester, as core-n5.

**How it showed.** A replica was planned onto a host that nobody had heard for 21 s.

**Cause.** A coordinator's own deafness is not counted as its hosts' silence, so old heartbeats pass for fresh ones for a moment. It waits
until it has heard every host, or for their time to reconnect, but heartbeats from before the pause counted towards that.

**Fix.** Only those count that cannot have been queued during the pause. With only that, the case still failed: another
coordinator made the plan, because the woken one vouched for the spare. It now vouches only on such a heartbeat too.

**Test.** `test_a_coordinator_that_wakes_places_no_spare_that_it_heard_only_before` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix, and the case.

**Cost.** A coordinator that wakes drafts up to 0.8 s later, or 2 s while any known host is silent.
