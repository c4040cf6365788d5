# A replica that waited for its turn was not asked to save

**Found by** an independent model tester, as blame-4.

**How it showed.** A rank was killed during a rolling eviction. The survivor held step 74, and the job went on from step 0.

**Cause.** `Rescues._members` left out every host that was set aside, and an eviction sets its hosts aside at once.

**Fix.** It leaves out only those that are aside for more than an eviction.

**Test.** `test_a_replica_that_waits_for_its_turn_saves_for_a_faults_restart` in `tests/virtual/test_planned_work.py`, seen to fail without the fix, and the case.
