# A rolling eviction restarted the whole job

**Found by** an independent model tester, as blame-2 and blame-3.

**How it showed.** With a standby and `min_replicas = dp`, the first replica moved, and a full restart followed within a second.

**Cause.** While the first replacement healed, the next host alone would have needed a full restart. That "not yet" was read as "all at once".

**Fix.** The next turn waits for the replicas that are on their way, if they would suffice.

**Test.** `test_a_turn_waits_for_the_last_replacement_if_every_replica_is_needed` in `tests/virtual/test_planned_work.py`, seen to fail without the fix, and the case. The test also requires that every host leaves, since a bare veto stalls the eviction.
