# Culprits that the files name were left out

**Found by.** The accuracy benchmark (K48, K49), and the property test.

**How it showed.** When a monitor killed a waiter, only the waiter was a candidate. After a restart, two claimants of
a rank were both dropped.

**Cause.** A lead ignored silent hosts unless somebody had timed out. Dates could only put a claimant in doubt.

**Fix.** A host whose own log just stops is a candidate beside a waiter. The one claimant whose last date is the job's
end holds the rank, and otherwise both are candidates.

**Test.** `test_the_silent_host_that_a_killed_rank_waited_for_is_a_candidate`, and `tests/analyze/test_additions.py`.

**What failed, and costs.** A silent culprit in a shared file, and a mismatch of versions that one host reports, are
still left out. `tests/analyze/test_open.py` has an expected failure for each.
