# One slow step ended an eviction's wait

**Found by.** An independent model tester, as core-t9.

**How it showed.** An eviction waited for the other replica's replacement. The evicted host had one step of 12 s, and 6 s into it the job went from step 52 back to step 0.

**Cause.** Five seconds with no move were taken for a job that had stopped, which nobody can rejoin.

**Fix.** That takes the stall limit, as every other plan for a stall does.

**Test.** `test_a_slow_step_does_not_end_an_evictions_wait`, seen to fail without the fix, and the case.

**Cost.** Evicting the last trainer when it really hangs takes effect up to 45 s later.
