# A stalled agent is named if its replica sits out meanwhile

**Found by.** An independent model tester (more-4), in one run of two.

**How it showed.** Four agents were suspended for twice the time-out, and not their ranks. One replica sat
out, and its hosts were named as silent and swapped.

**Cause.** A stalled agent is told from a frozen host by the steps that the job takes with it. If its replica
is late in the first two, it sits out, and can then show nothing. Nor can it rejoin without its agent.

**Fix.** None. A host whose processes have all frozen leaves the same evidence, and either one keeps its
replica out until it is swapped. The host counts as absent, and returns to the pool with its agent.

**Test.** An expected failure in `tests/attribution/test_cuts.py`.
