# A fault that was only observed was forgotten, and its host trained in the next job

**Found by** an independent model tester, as tools-k1.

**How it showed.** Under `observe_only` a spare got a verdict that claimed `fault`. Its event expired and the coordinators restarted. The
next job placed it.

**Cause.** The reason against the host was added at the job's end, from events in memory.

**Fix.** At a job's end the fold takes it from the ledger's own verdict.

**Test.** `test_a_fault_that_was_only_observed_outlasts_its_events` in `tests/decider/test_between_jobs.py`, seen to fail without the fix,
and the case.
