# A verdict's stages counted a wait for a quorum twice

**Found by.** An independent model tester, page-3.

**How it showed.** An 18 s incident had 15.7 s of noticing and 14.4 s of rules.

**Cause.** A rank's stillness went on growing while its evidence waited at the coordinator.

**Fix.** That wait is taken off the noticing, and the page's label says that it may be an outage.

**Test.** `tests/operator/test_costs.py`.

**Costs and limits.** The wait for a quorum has no stage of its own.
