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

**An attempt.** We had the planner count on any admitted joiner. In virtual time, with the real agent and driver, its agent and stand-in died at its admission and stayed away for 20 s. Its last twin died at six moments of the next 4 s.

| The twin dies | As it is | The attempt |
|---|---|---|
| Once the joiner has the state (3 runs) | A full restart, and step 1 after 7 s | A partial plan, and step 7 after 3.8 s |
| Before that (3 runs) | A full restart, and step 1 after 7, 7 and 27 s | A partial plan, then a full restart for `no_root`, and step 1 after 25 to 27 s |

So the job did not wait for ever, as we had feared, and the steps were saved where they could be. But in the other runs one fault restarted a replica twice, the second time with no root, and the checker failed each of them. It was not kept. Holding the plan until the joiner is heard, for a limited time, is untried.
