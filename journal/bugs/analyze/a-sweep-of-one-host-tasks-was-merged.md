# A sweep of one-host tasks is taken for one job (open)

**Found by.** An independent model tester, last-1. Our fix of tools-u5 and u6 caused it.

**How it shows.** Two tasks of a Slurm array run side by side, and one catches an out-of-memory error and trains on. `analyze` merges them, and names nobody.

**Cause.** An error that is followed by progress, in any one file, is taken for a restart. Files that share ranks are then taken for one job's nodes.

**Why it stays.** Without that rule, one job's nodes are taken for an array, and a sound host is named (tools-t1, u5). That is worse. No further fix was tried.
Asking for a sign of a new start after the error, and not only for a step, is the one to try.

**Test.** last-1 in `tests/bugs/cases.txt`, as an expected failure.
