# After an upgrade, the phase in which the job had stopped ended early

**Found by** an independent model tester (upkeep-1).

**How it showed.** A script worked its total out from `job.step` and `job.batches`, and finished with 160 of its 200
batches trained.

**Cause.** A checkpoint of 0.3.0 says at which step its phase began, and not at which batch. So `job.step` was the
phase's first, and `job.batches` the current one.

**Fix.** The missing count is worked out as the checkpoint is read, from the steps since then and the replicas. If a
replica was away in those steps it is too low, by just what makes such a total the one that 0.3.0 would give.

**Options.** Giving both as they are now, as 0.3.0 did, would make every later replacement ask for another total than
the job's.

**Tests.** `test_a_total_from_step_and_batches_is_the_same_after_an_upgrade`.
