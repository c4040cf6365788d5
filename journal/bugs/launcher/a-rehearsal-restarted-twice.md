# A rehearsal's full restart sometimes took two plans

**Found by.** CI.

**How it showed.** `test_a_sound_script_passes` found a partial restart 25 ms before the full one.

**Cause.** Each replica asked for its own restart, and the restart was a full one only if all the requests came before the
first plan.

**Fix.** One replica asks, for the whole job. Waiting for the others' requests would only have made the race rarer.

**Test.** `tests/decider/test_asked_restarts.py`.
