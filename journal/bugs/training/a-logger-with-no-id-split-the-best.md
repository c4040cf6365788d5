# With a logger that has no run id, a replacement forgot the best checkpoint

**Found by** an independent model tester (trainers-16).

**How it showed.** Replicas saved into `version_None`, and the best file named epoch 4 for epoch 1.

**Cause.** Nothing was broadcast before the loop, so each `ModelCheckpoint` kept its own folder.

**Fix.** Where replicas' folders differ, all take the first lead's, and later starts keep it.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
