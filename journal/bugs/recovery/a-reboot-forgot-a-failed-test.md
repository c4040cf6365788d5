# A reboot made a host forget that it had failed its test

**Found by** an independent model tester, as upkeep-3.

**How it showed.** A spare failed the site's command and rebooted, as a broken host may. It came back as a ready spare.

**Cause.** The result lived only in its agent's memory, and the group was recorded only at its end.

**Fix.** [Recording it at once](a-failed-spare-got-a-place.md) mends the case, but not one in which the quorum is away meanwhile. So the
agent also syncs a failure to disk, and tells of it until it is next tested. A failure that comes after its diagnosis closed as inconclusive
replaces that conclusion, unless an operator has released the host since.

**Test.** `test_a_failed_test_is_told_after_a_reboot` in `tests/pool/test_agent.py`, seen to fail without the fix, and the case.

**A trap.** Believing a restarted agent opens another hole: it may have been sent its predecessor's test again, and failed beside what that
had left running. So a test now names the one agent that may run it.
