# A new job placed both ends of a dead path

**Found by** an independent model tester, as a lead.

**How it showed.** A diagnosis had found a path dead, and the next `start` gave places to both its ends.

**Cause.** Only plans kept such hosts apart.

**Fix.** A job's first placement uses the same rule. If it lacks hosts for that, `start` names the path.

**Test.** `test_a_new_job_does_not_place_both_ends_of_a_dead_path` in `tests/pool/test_readiness.py`, seen to fail without the fix.
