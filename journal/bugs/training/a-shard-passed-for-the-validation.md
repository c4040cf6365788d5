# Validation that divided its data by rank reported one shard

**Found by** an independent model tester (trainers-12).

**How it showed.** The loss was 0.451 or 0.508, for DDP's 0.461.

**Cause.** The script was told the job's ranks, and nothing added its parts up.

**Fix.** Lightning's logs, `all_gather` and torchmetrics meet when a stream is evaluated.
`accelerator.gather` and `reduce` meet unless accelerate gave the data. See [the
decision](../../collectives-between-steps.md).

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
