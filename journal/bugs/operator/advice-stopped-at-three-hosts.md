# The advice left out a verdict's fourth broken host

**Found by.** An independent model tester, tools-k13.

**How it showed.** `explain --full` said to repair three of four.

**Cause.** The list was cut with no sign.

**Fix.** It is not cut.

**Test.** `tests/operator/test_refusals_and_texts.py`.
