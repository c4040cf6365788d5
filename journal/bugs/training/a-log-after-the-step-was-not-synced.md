# `self.log(sync_dist=True)` after the optimizer's step was never synced

**Found by** an independent model tester (trainers-7).

**How it showed.** Each replica had its own loss, and a plateau schedule failed the job.

**Cause.** Values rode only on a step's own sum.

**Fix.** What hooks log after that is exchanged in one meeting, before any monitor or logger reads
it. See [the decision](../../collectives-between-steps.md).

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
