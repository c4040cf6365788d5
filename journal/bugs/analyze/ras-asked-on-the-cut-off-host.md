# RAS on the cut-off host blamed all the others

**Found by.** An independent model tester (reports-20, reports-21).

**How it showed.** With two hosts the sound one was named. With four, the three sound ones were the candidates.

**Cause.** A report was taken for a view of the whole job, and it is one host's.

**Fix.** If a report misses every process of half the hosts or more, the hosts that answered are candidates.

**Test.** `tests/analyze/test_reported.py`.

**What failed, and costs.** A dead host of two is now ambiguous with the other.
