# Items that were read ahead shared one buffer

**Found by** an independent model tester (clients-k2).

**How it showed.** While its twin was away, a survivor trained on the last of four microbatches four times.

**Cause.** The loader refills one buffer, and those items were held with no copy.

**Fix.** Each is copied as it is read.

**Tests.** `test_items_that_are_read_ahead_do_not_share_the_sources_buffer`.
