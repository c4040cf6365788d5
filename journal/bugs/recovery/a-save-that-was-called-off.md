# A save that was called off left the job stuck

**Found by** an independent model tester, as core-p6. [A fix](survivors-could-not-save.md) had caused it, and it was never released.

**How it showed.** A host was evicted in a long step, and released 3 s later. The job stood for 53 s, and then went back to step 0.

**Cause.** The replica that was asked to save had given up its group. The view that withdrew the request took effect only at a step's end.

**Fix.** Any view that stops asking a member to save takes effect at once, so the group forms anew. The same tester then stopped the job with a
`pause` during the save, so that withdraws the request too.

**Test.** `test_a_survivor_is_asked_no_longer_once_no_restart_is_due` in `tests/decider/test_rollbacks.py`, seen to fail without the fix, and the case.
