# A shrink waited for ever for a parked replica

**Found by** reading the code, for the queue of planned work.

**How it showed.** With replica 0 parked and no spare, a shrink to `min_replicas` was accepted and never ended.

**Cause.** Too few of the replicas that stay held the state, and only the shrink itself would have freed a host for them.

**Fix.** It is refused, or called off with its reason if a fault brings that about.

**Test.** `test_a_shrink_that_would_keep_too_few_replicas_with_ranks_is_refused` and the test after it in `tests/virtual/test_planned_work.py`, seen to fail without the fix.
