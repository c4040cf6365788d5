# Between jobs, `spares remove` asked for an eviction that did not help

**Found by** two independent model testers, as core-k9 and tools-k6.

**How it showed.** After `stop`, it said "first evict h1", before and after `evict h1`.

**Cause.** Places outlast their job.

**Fix.** Only a running job's holders are refused.

**Test.** `test_a_host_of_a_job_that_has_ended_can_be_removed` in `tests/decider/test_between_jobs.py`, seen to fail without the fix, and
the case.
