# The ledger said that a clock was set, which nobody did

**Found by.** An independent model tester, upkeep-14.

**How it showed.** `history` said so each time the agent of a host with a fatal record restarted.

**Cause.** The record was told again with its old time passed as the present, and the recorder took the difference for a
jump.

**Fix.** The event's date is passed apart from the present.

**Test.** `tests/agent/test_renewal.py`.
