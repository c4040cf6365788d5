# A replacement's write returned too soon

**Found by** an independent model tester (clients-k18).

**How it showed.** It then read the earlier export.

**Cause.** Turns counted a process's own calls at one step, and it had missed one.

**Fix.** They start again at each loop's start and end, which is where a replica can join.

**Tests.** `test_a_replica_that_joined_at_a_loops_end_waits_for_the_write_after_that_end`.
