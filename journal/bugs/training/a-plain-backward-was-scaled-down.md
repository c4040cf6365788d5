# `loss.backward()` under `Trainer` gave a gradient divided by the accumulation

**Found by** an independent model tester (trainers-11).

**How it showed.** The first norm was 0.1015 for DDP's 0.4061.

**Cause.** The job's mean is over batches, and only `accelerator.backward` made up for that.

**Fix.** The averaged gradient is multiplied instead.

**Cost.** One pass over the gradients in each step with accumulation.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
