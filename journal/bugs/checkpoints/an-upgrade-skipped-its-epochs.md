# A mended loop over epochs skipped them

**Found by** an independent model tester (upkeep-17).

**How it showed.** `job.phases(range(scheduler.last_epoch, N))` exited 0 at step 19 of 32.

**Cause.** Format 3 records no phase's item, so nothing was compared.

**Fix.** Where the item is unknown, the job's phase must exist and have the job's total.

**Tests.** `test_a_checkpoint_of_format_3_keeps_exports_and_skips_no_epoch`.
