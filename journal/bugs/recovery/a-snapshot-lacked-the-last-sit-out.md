# A snapshot lacked the last sit-out

**Found by.** CI, before a release.

**How it showed.** A decider that started from a snapshot differed from one that had replayed every record.

**Cause.** The fix for shared outages remembers the last sit-out, and the snapshot left that out. Such a coordinator could
count a shared outage against one host.

**Fix.** It is in the snapshot.

**Test.** `tests/ledger/test_snapshots.py`.
