# Some torchmetrics were wrong in training

**Found by** an independent model tester (trainers-18).

**How it showed.** A mean that was reset in `training_step` stuck at 0.532 while DDP's fell to
0.339. Pearson's covered one rank.

**Cause.** A reset counted as a negative gain, and states that are not sums were never merged.

**Fix.** Each sum has a base that all replicas share, which a reset clears. `compute` meets the
twins for whatever the step's sum has not carried.

**Cost.** A meeting for each such `compute`, where DDP has an all-gather.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
