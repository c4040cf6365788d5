# A mended count lagged by a batch

**Found by** an independent model tester (upkeep-18).

**How it showed.** A `Counts` that had moved after the block repeated its last batch.

**Cause.** Own state was loaded as of `reduce()`.

**Fix.** A count is taken from what its replica left beside the checkpoint, which a refused loop now writes too. A loader is
not, since what it had fetched there was never used.

**Tests.** `test_a_count_that_had_moved_after_the_block_goes_on_from_there_once_it_is_mended`.
