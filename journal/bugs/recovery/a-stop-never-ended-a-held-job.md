# `stop` never ended an elastic job that was held

**Found by** an independent model tester, as core-k11.

**How it showed.** A GPU died with no spare and too few replicas left. `stop` was recorded, and nothing happened.

**Cause.** Ranks stop at a vote, and none can pass while a dead replica is in the view.

**Fix.** Such a job now ends with its last checkpoint, from which the held restart would have begun too. A replica that sits out is first
asked to save.

**Test.** `test_a_stop_ends_a_job_that_is_held_and_can_reach_no_vote` in `tests/decider/test_between_jobs.py`, seen to fail without the fix,
and the case.

**A wrong first try** ended any held job that was stopping. That would kill the last save if a host died after the vote. So trouble that
comes after the stop ends the job only ten minutes later.
