# An export's old rows were sorted last

**Found by.** An independent model tester, in a reading of the fixes that followed 0.4.0.

**How it showed.** An export held a failed run of seven months earlier. That run's host was attributed. 0.4.0, which did
not sort, named the right one. No release has this bug.

**Cause.** Rows were sorted by their second of the year, within half a year of the first row.

**Fix.** Times that state a year are compared in full.

**Test.** `test_rows_that_are_months_apart_are_sorted_by_their_years_too` in `tests/analyze/test_exports.py`.
