# A drain in a closed partition was ignored

**Found by** an independent model tester (reports-13).

**How it showed.** `follow_drains.py` moved nothing, and said nothing.

**Cause.** `sinfo` hides a partition that is closed to its user.

**Fix.** It passes `--all`.

**Test.** `tests/operator/test_follow_drains.py`, and the script under Slurm.
