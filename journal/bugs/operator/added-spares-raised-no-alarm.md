# No alarm came when added spares ran out

**Found by.** An independent model tester, upkeep-8.

**How it showed.** The last spare from `spares add` was used, and nothing told of it.

**Cause.** The alarm needed spares in the job's file, or a pool that was not empty.

**Fix.** It needs only that the job has known a host beyond its first ones.

**Test.** `tests/operator/test_alarms.py`.
