# A stream's epoch was not recorded

**Found by** an independent model tester (loops-15).

**How it showed.** `sampler.set_epoch(epoch)` stood at each phase's top, and a replacement came in a later epoch. It lost 17
of 48 samples.

**Cause.** It resumed the old pass in the new epoch's order.

**Fix.** The pass is opened under the epoch that it began with, and the script's own is then put back.

**Tests.** `test_an_epoch_that_the_script_sets_holds_from_the_next_pass`.
