# A spare that had failed its test got a place, and the failure was forgotten

**Found by** an independent model tester, as blame-1 and upkeep-2.

**How it showed.** In a burn-in of three spares, the site's command failed at once on one and ran on for the others. Ten seconds later a
plan placed the failed one. Its diagnosis closed as inconclusive, and it trained with nothing against it.

**Cause.** Nothing was recorded until every member was done. Until then the result was only in heartbeats, which no plan read, and which
dropped it once the host had ranks.

**Fix.** A `Diagnosed` record may now conclude some of a diagnosis's hosts, and a failure gets one at once. Between the heartbeat and that
record, the host is not fit for any place. If a plan was chosen first, the failure still counts, and the host leaves as an evicted one does.

**Test.** `tests/pool/test_failures.py`, seen to fail without the fix, and both cases.

**Tried on paper.** Making the failure the most urgent record would not do alone: another coordinator's plan can win the slot.
