# A script's own wait was named, beside a hung rank

**Found by.** An independent model tester, in a reading of the fixes that followed 0.4.0.

**How it showed.** Only rank 0 logged steps. Another host waited ten minutes for a file, and raised. A third had one
rank that hung, and one that timed out. 0.4.0 listed both hosts, with the hung one first. The fixes that followed
attributed the waiter. No release has this form.

**Cause.** A host counted as having arrived if any one of its ranks failed together with the waiter.

**Fix.** Every one of its ranks must be seen to wait.

**Test.** `test_an_error_after_a_long_pause_may_end_a_wait_for_a_hung_rank` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** Where every host dates its steps, the waiter is still named, as in 0.4.0. That case is an expected
failure. The same rule there would doubt any error after a pause once a launcher had stopped one victim's neighbour, and
that cost was not measured.
