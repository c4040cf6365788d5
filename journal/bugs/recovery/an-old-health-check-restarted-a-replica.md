# An old failed health check gave one fault 14 plans

**Found by** an independent model tester, as core-k10.

**How it showed.** A coordinator stopped hearing a spare while its check failed. The check then passed, and the spare got a place. That
coordinator parked the replica and another refilled it, until it was stopped.

**Cause.** A host was unfit by this coordinator's last heartbeat, however old.

**Fix.** That heartbeat counts only while the host is heard here, or a majority misses it.

**Test.** `test_a_failed_check_that_others_have_heard_pass_since_restarts_nothing` in `tests/decider/test_partial_hearing.py`, seen to fail
without the fix, and the case.
