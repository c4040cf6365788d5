# The job rolled back past a joiner that had trained for under four steps

**Found by** reading, as K18: it is what [an earlier fix](an-unheard-joiner-never-healed.md) left.

**How it showed.** A joiner's agent died at its admission. Its last twin died two steps later, and the job went back for `no_live_holder`.

**Cause.** The coordinator inferred from a twin's step counter that the joiner must have voted, and needed four steps to be sure.

**Fix.** The twin's rank knows it exactly. It publishes the latest view in which it decided a step that every member took, and its agent
can read that even after its death. The counting is deleted. A joiner that is known to have died is not healed by it, or one that fails
after each first step would never use up its tries.

**Test.** `test_so_its_last_twins_death_within_those_steps_rolls_nothing_back` in `tests/decider/test_joiners.py`, which was an expected
failure, and `test_one_step_with_a_joiner_*` in `tests/policy/test_rescue.py`, which runs the real driver and agent.

**What stays.** If the last twin dies before any step with the joiner is heard of, and the joiner has neither agent nor stand-in, a joiner
with the whole state and one with half of it leave the same evidence. Counting on it could leave the job waiting for ever.
