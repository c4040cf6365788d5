# `R2Score` with several outputs crashed the job

**Found by** an independent model tester (trainers-19).

**How it showed.** Every rank crashed at the first step.

**Cause.** Its sums begin as scalars, and the tensors that carry them kept that shape.

**Fix.** They grow with the state.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
