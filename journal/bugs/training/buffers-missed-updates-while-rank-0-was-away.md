# An average in buffers missed updates while rank 0 was away

**Found by** an independent model tester (trainers-25).

**How it showed.** It had 73 of 80 updates.

**Cause.** The job took its buffers from extra passes, which lack `on_train_batch_end`.

**Fix.** Buffers that this hook changes within a step keep the values that Lightning's own hooks
gave them.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
