# An upgrade sent alarms that were long over

**Found by.** An independent model tester, upkeep-11.

**How it showed.** The webhook was told that a replica had no host, while no job ran.

**Cause.** Replaying old records raised alarms, and nothing asked whether they still stood.

**Fix.** `parked` and `stopped` are owed only while one of their replicas still is. `failed` stays owed after the next job
has begun, since Slurm may start that at once, unless a release with no alarms recorded it.

**Test.** `tests/operator/test_alarms.py`.
