# Survivors that were too few to train on lost their steps

**Found by** reading, as K18: it is what [an earlier fix](too-few-replicas-and-no-rescue.md) left.

**How it showed.** With `min_replicas = 2` of two, one rank was killed at step 51. The other replica was sound, and the job went back to step 0.

**Cause.** Only a replica that sat out could be asked to save, and nobody sits out if too few would be left.

**Fix.** A replica in the view can be asked too, before a restart for `below_min_replicas`, and before `stop` ends such a job. Its ranks
save when they next offer a gradient, and agree over a tree of their own. Two things differ from a replica that is out:

- The job may still move, as at an eviction, so ranks can be asked a step apart. Each saves up to three steps, until one is complete.
- The script's thread may be held in a sum with a host that has lost power. A rank that cannot get to its save within a step gives that sum up.

| Other option | Why not |
|---|---|
| Have the survivor sit out first | The replica that was only evicted, or that wakes, would train on alone, below `min_replicas` |
| Have every replica sit out | Nobody is then left to admit one, if the restart turns out not to be needed |
| Always give up the sum at once | In a job that moves, twins would fail for no fault, and might get a verdict |

**Test.** `test_survivors_that_are_too_few_*` in `tests/policy/test_rescue.py`, and `test_a_restart_for_too_few_replicas_loads_what_the_survivor_held`
in `tests/decider/test_rollbacks.py`. `tests/bugs/recovery/survivors_do_not_save.py` shows a kill, a power loss, a hang and an eviction on real
processes. `tests/rank/test_rescue.py` has the sum that is given up: our first timer counted a whole period at its first tick, and so gave up sound sums in short steps.

**Cost.** Such a restart waits for the save. If that fails, it waits as long as the work at stake took, up to the time-out.

**What stays.** A model whose passes change its weights cannot be saved in the middle of a step, whether its replica is in or out.

**Two attempts at that.** A script added 1 to a weight in each pass, so the weight should equal the step. On real processes, one of two needed replicas was killed at about step 30.

| Code | The job goes on at step | The weight then |
|---|---|---|
| As it is | 1 | 1 |
| Save all the same | 33 | 34, which is wrong |
| Copy such weights at the top of each step, and save the copies | 31 | 31 |

The second worked in that one run, and is not in the product. It copies each such weight in every step, and the usual one is a large embedding with `max_norm`. It swaps a parameter's data for the save, which we did not try with sharded weights or on a GPU. It [has since been taken up](survivors-that-were-not-asked-or-could-not-answer.md).
