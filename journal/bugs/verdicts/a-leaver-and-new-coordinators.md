# A dead host that had lost its place was never named if coordinators restarted

**Found by.** The fix of an earlier bug left it open (K41).

**How it showed.** Another fault's plan replaced the host's ranks, and no verdict followed.

**Cause.** Only a coordinator that saw the plan being made followed such hosts.

**Fix.** The ledger's plans of the last 150 s say who has left.

**Test.** `tests/virtual/test_restarts_in_turn.py`.

**What else was tried, and costs.** Its silence is counted anew from the restart, so the verdict can take over a minute.
