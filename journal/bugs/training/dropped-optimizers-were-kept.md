# Dropped optimizers were kept

**Found by** an independent model tester (loops-38).

**How it showed.** A loop that makes an optimizer in each step went from 0.9 to 2.2 GB in 69 steps.

**Cause.** The guards kept a strong set of those that they had seen.

**Fix.** It is a weak one.

**Tests.** `test_an_optimizer_of_something_else_is_not_kept_and_a_second_scaler_must_be_tracked_too`.
