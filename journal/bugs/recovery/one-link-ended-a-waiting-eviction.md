# One dead link turned a waiting eviction into a rollback

**Found by** an independent model tester, as core-k12.

**How it showed.** The only host that trained was evicted, and rightly waited for another to heal. A coordinator that alone could not hear
it restarted the job.

**Cause.** It took the job to have stopped, since it heard no rank move.

**Fix.** It does not, while it alone misses a host that trains.

**Test.** `test_an_eviction_goes_on_waiting_if_only_this_coordinator_misses_the_trainers` in `tests/decider/test_partial_hearing.py`, seen
to fail without the fix, and the case.
