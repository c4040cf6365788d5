# A hung rank was not named if its neighbour waited for its lock

**Found by.** An independent model tester (blame-14).

**How it showed.** The verdict said only that rank 3 waits for a file.

**Cause.** One rank's wait excused its whole host.

**Fix.** It excuses that rank, and those that wait for a thread of their own, which may be reading the same file. Any
other is judged for itself.

**Test.** `tests/attribution/test_scope.py`.

**What else was tried, and costs.** The first try still listed the waiter among the hung ranks, and the verifier
rejected it.
