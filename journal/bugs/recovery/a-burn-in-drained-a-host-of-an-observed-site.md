# A site that only observes drained a host before its first job

**Found by** an independent model tester, as upkeep-7.

**How it showed.** A burn-in failed under `observe_only`, and the drain hook ran.

**Cause.** Until a job begins, the ledger's policy is the default one.

**Fix.** Until then the file's policy holds, as it already did for fatal records.

**Test.** `test_a_site_that_only_observes_drains_nobody_before_its_first_job` in `tests/pool/test_agent.py`, seen to fail without the fix,
and the case.
