# Evicting the failed host killed the replica that was saving the job

**Found by** an independent model tester, as core-k13.

**How it showed.** `evict` of the host whose death had led to the save carried the full restart, from step 0.

**Cause.** Only a verdict's plan asked whether a replica that sits out should save first.

**Fix.** An eviction that would roll back past such a replica is recorded with no plan. Its plan then waits for the same save, and asks for
it if no verdict has. That also mends evicting a hung last trainer before its verdict.

**Test.** `test_a_save_that_was_asked_for_is_waited_for` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix, and the
case.
