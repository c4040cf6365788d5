# One dead link had a healing replica restarted

**Found by** an independent model tester, as core-k4.

**How it showed.** A coordinator that alone could not hear a spare swapped it out after 33 s of a sound 45 s start.

**Cause.** A silent host gets a third of the time, and silence was by that coordinator's own count.

**Fix.** It goes by the silence that a majority agrees on.

**Test.** `test_a_healing_host_that_only_this_coordinator_misses_gets_all_its_time` in `tests/decider/test_partial_hearing.py`, seen to fail
without the fix, and the case.
