# A coordinator that woke turned a waiting eviction into a rollback

**Found by** an independent model tester, as core-n4.

**How it showed.** One coordinator of three was paused for 7 s while an eviction waited for a healing replica. As it woke, it restarted the job from step 0.

**Cause.** It could draft after 0.6 s, but took no heartbeat as a sign of motion for 0.9 s, nor any wait across replicas until a step. So the job seemed to have stood for 7 s.

**Fix.** A job may move unseen until each host that trains has been followed for five seconds and a step.

**Test.** `test_a_coordinator_that_wakes_does_not_take_the_job_for_stopped` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix, and the case.
