# Bundles were deleted before a raised `keep_hours`

**Found by** an independent model tester, as upkeep-5.

**How it showed.** With `keep_hours` raised to 1,000, a bundle went 80 s after its verdict.

**Cause.** The notice's file said which volumes had had their time, and not how long that time had been.

**Fix.** It stores that too, and the mark counts only while it is at least `keep_hours`. A file of 0.4.0 has none, so its volumes wait one more period.

**Test.** `tests/ledger/test_thinning.py::test_a_raised_keep_hours_holds_for_volumes_that_were_already_due`.
