# A quorum outage used up an eviction's wait

**Found by** an independent model tester, as core-q6.

**How it showed.** An eviction waited for a replacement, which was ready and could not be admitted for 50 s. The job was restarted from step 0,
0.1 s after that admission.

**Cause.** The wait ran out while nothing could be recorded.

**Fix.** If a replica is joining when the wait runs out, it begins again, once. Renewing it at each admission would let a replica that keeps
dropping out hold the eviction for ever.

**Test.** `test_and_for_one_that_no_quorum_could_admit_until_that_wait_was_over` in `tests/decider/test_rollbacks.py`, seen to fail without
the fix, and the case.

**That was only half.** Another independent model tester showed (core-s1) that a coordinator which had been cut off could win the slot with
its own full plan, before any admission. So the wait also begins again while a coordinator hears no host. The next test there has that.

**Cost.** Such an eviction can wait twice as long.
