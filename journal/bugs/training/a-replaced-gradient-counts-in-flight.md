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

**Tests.** `test_a_replaced_replicas_gradient_does_not_count_in_the_step_in_flight`, an expected failure.
