# A replaced replica's gradient counts in the step in flight

**Found by** the project's own review (K40).

**How it showed.** A step whose sum all survivors hold is applied with that replica's part, after the plan that replaces it.

**Cause.** Ranks decide steps, and the ledger decides plans.

**Fix.** None is possible. In one run the replica gets the vote's result, applies the step, saves or exports it, and is cut off. In
another it is cut off a moment sooner. The survivors hold the same sum and hear the same plan in both. To sum again without it would give
one step two results in the first. Asking the ledger before each step only moves that moment, and stops training when there is no quorum.
The gradient was computed on the job's state and screened as any other, and nothing that its process sends later is taken.

**What failed.** We made a regroup throw away a sum that no survivor had decided. The exhaustive search found a fork at step 1, with one
change of view. `test_it_forks_when_a_sum_that_all_survivors_hold_is_thrown_away` keeps that result.

**A replica that was seen to train on for 25 steps after its eviction** had the same cause, drawn out: every agent was cut off from the
coordinators. The fence was sound, and nobody had heard of it. To the ranks that is a job with no quorum, which must train on, and only a
lease on each step could stop it. What we could mend is the plan itself. Made by a coordinator that heard no host, it could be carried out by
nobody, and it parked the replica, since no spare looked ready. Such an eviction now waits for its plan. A cut just after a plan remains.

**Tests.** `tests/rank/test_step_in_flight.py` runs both executions on real drivers, and finds the survivor's effects equal. It also shows
that one member's hearing is enough. `test_an_eviction_gets_no_plan_while_no_agent_could_hear_of_it` has the eviction.
