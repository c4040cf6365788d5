# The page disagreed with itself

**Found by.** An independent model tester, page-2, page-4, page-5, page-6 and page-8.

**How it showed.** It showed 4 of 3 spares ready, two claims for one incident, an origin in red, a host swapped in at its own
place, a parked replica under a recovered incident, and an early count as the final one. One card could not be closed.

**Cause.** Each view derived the fact by itself, or from an older moment than its neighbour.

**Fix.** Ready spares are counted within the pool. The list, the heading and `incidents` give the claim as it stands now. The
action tells of a later refill, and a host's card says when its count was made.

**Test.** `tests/operator/test_page.py` and `test_claims.py`, for the spares, the claim and the card.

In page-2's scenario the frozen host is now absent, and is owed no diagnosis, so none is queued and none vanishes. That was read
in a browser.
