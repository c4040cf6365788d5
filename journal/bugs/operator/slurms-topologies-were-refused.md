# Two of Slurm's topologies were refused

**Found by** an independent model tester (reports-14).

**How it showed.** `doctor` refused blocks of two sizes, and a file with a storage node under two leaves.

**Cause.** `AggregatedBlock=` was no known key. Every host had to have one leaf, and not only the job's.

**Fix.** Such rows are skipped. A host under two leaves is taken as unlisted, and is refused only if the job lists it.

**Test.** Two in `tests/config/test_switches.py`.
