# A burn-in of a new host exited 1, though it ran

**Found by** an independent model tester, as upkeep-13.

**How it showed.** `diagnose` of a host before `spares add` was recorded, and then failed with "no job has had the host".

**Cause.** The command polls the host's row, and only jobs, additions and evictions made one.

**Fix.** A request for a diagnosis makes one too.

**Test.** `test_a_host_that_no_job_has_had_is_known_once_it_is_to_be_tested` in `tests/pool/test_failures.py`, seen to fail without the fix,
and the case.
