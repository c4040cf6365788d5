# A rank that died of a dead GPU's link was named, if it died after that GPU's plan

**Found by.** An independent model tester (blame-11).

**How it showed.** The ledger marked h2's line as an echo of h1, and named h2 4 s later.

**Cause.** The record explained deaths only while it was open, which was for 0.2 s.

**Fix.** A bundle with such a death also holds the latest answered records. The victim's replica gets a verdict that
names nobody, `linked_error`, and restarts in place.

**Test.** `tests/decider/test_echoes.py`.
