# The first resume after an upgrade overwrote an export

**Found by** an independent model tester (upkeep-16).

**How it showed.** An export of step 0 was replaced by step 19's weights.

**Cause.** Format 3 does not list the files written before the loop, and that was read as none.

**Fix.** It is unknown, so a file that exists is kept.

**Tests.** `test_a_checkpoint_of_format_3_keeps_exports_and_skips_no_epoch`.
