# Restarts in turn put a stopped host's verdict off

**Found by.** An independent model tester (record-2; K64).

**How it showed.** With coordinators and then agents restarted one by one, a frozen host was named after 79 s.

**Cause.** Both clocks of a silence were in memory. And once a stall had its verdict that named nobody, no shorter proof
was tried again.

**Fix.** A coordinator that has never heard the host dates the stall by the ledger's sit-out, or else by the ranks that
wait for it. Shorter proofs are tried for as long as a verdict with no root is open.

**Test.** `tests/virtual/test_restarts_in_turn.py`.

**What else was tried, and costs.** The first try also wanted probes to have failed for a settle time. A report is sent
only when a result changes, so they always looked new. The ledger's times are wall times, so the plan still waits until
two monotonic clocks agree: 79 s in this case.
