# An early stop that returns a score with a first value trains on after a restart

**Found by** an independent model tester (again-d12).

**How it showed.** With `score = None` before the loop, a job that had stopped at step 15 trained to
40.

**Cause.** Only variables that nothing but the loop sets are recorded, so the retraced `return`
gives the first value.

**Fix.** None yet. Recording every variable was tried, and [gave replicas a twin's
values](return-gives-twins-shard.md). Recording those whose earlier values are constants is left to
try.

**Test.** The open case again-d12 in `tests/bugs/`.
