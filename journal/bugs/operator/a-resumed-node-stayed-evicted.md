# A node that Slurm had resumed stayed evicted

**Found by** an independent model tester (site-7).

**How it showed.** A node with one old strike never came back from a drain.

**Cause.** `follow_drains.py` released only hosts with nothing else against them, since `release` clears everything.

**Fix.** `release --eviction REASON` lifts that eviction alone, as the API already could.

**Test.** `tests/operator/test_follow_drains.py`, and the script under Slurm.
