# A coordinator that heard no host placed a spare that the job could not reach

**Found by** an independent model tester, as core-k5.

**How it showed.** One coordinator parked a replica, and a deaf one refilled it with a spare that was off the training network.

**Cause.** The others vouched for that spare by its own heartbeat alone.

**Fix.** They vouch only for a spare that they would use themselves.

**Test.** `test_no_coordinator_vouches_for_a_spare_that_the_job_cannot_reach` in `tests/decider/test_partial_hearing.py`, seen to fail
without the fix, and the case.
