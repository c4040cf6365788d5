# A shrink made a slow host an ordinary spare

**Found by.** An independent model tester (quorum2-5).

**How it showed.** A host was named as slow with no spare free. A resize retired its replica, and it went to
the pool untested. Its page had said that no plan was needed.

**Cause.** `Laggards` wrote its own closing, without `Sanctions`.

**Fix.** It closes through `Sanctions`, so the host is a suspect until it passes. The page says what its plan
waits for.

**Test.** `tests/virtual/test_lasting_roots.py`, the slow host.
