# A value of a given-up history could follow the `recover`

**Found by.** An independent model tester, as a lead from reading. It was shown in a unit test only.

**How it showed.** A member knew slot 1 to be decided, and lacked slot 0. It learned that slot 0 held a `recover`, and
appended the old value behind it as decided.

**Cause.** Opening an incarnation voided votes, but not the values that waited beyond a gap.

**Fix.** A `recover` that fills a gap drops those values. Their votes become orphans, and sound values are fetched again.

**Test.** `test_a_value_beyond_a_gap_does_not_follow_the_recover_that_fills_it` in `tests/ledger/test_incarnations.py`.
