# A fenced host that nobody reached was never tested

**Found by** reading, as K76.

**How it showed.** A host with its ports up that answered no probe stayed fenced for ever, even with a dead GPU.

**Cause.** Its diagnosis waited for it to be reached.

**Fix.** After ten minutes it is tested all the same, so it can fail the tests that need no other host. So is an absent host that is heard
and never becomes healthy.

**Test.** `test_a_host_that_stays_out_of_reach` in `tests/pool/test_owed.py`, seen to fail without the fix.

**Still open.** If it passes those, it stays fenced and is not drained. The only host behind a dead switch looks the same, and the job does
not know where spares are. `test_a_host_that_nobody_reaches_does_not_stay_fenced` has both runs, with the same heartbeats and results until the
switch is mended. Any limit of time that drains the one would drain the other, so the broken adapter is its expected failure.
