# An export with its latest row first was read backwards

**Found by.** An independent model tester (reports-6, on 0.4.0).

**How it showed.** With a spreadsheet's dates, a column such as `Time (UTC)`, or two early rows out of order, a hang
gave a sound host as the only candidate.

**Cause.** The order was kept if no time could be read, or at the first step forwards.

**Fix.** `read/order.py` sorts an export by its times. Without them it goes by the messages' own, and it skips a file
whose times it cannot read if those show nothing either. A plain log is reversed if most steps go back.

**Test.** `test_rows_in_any_order_are_read_by_their_times` and the four after it in `tests/analyze/test_exports.py`.

**Costs and limits.** 80,000 rows of JSON take 0.8 s of CPU, and took 0.5 s. An export with no column of times and no
dated message is read as it lies. A spreadsheet's date orders rows, but dates no record, since its day and month may be
either way round.
