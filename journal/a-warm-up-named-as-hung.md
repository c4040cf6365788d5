# A slow warm-up, or a slow start, was named as a hang

**Found by** an independent model tester (clients-e13 and clients-e9).

**How it showed.** With a first pass of 70 s, as under `torch.compile`, one kill quarantined every
spare in turn. A process that took 420 s between `join` and its loop was killed, under a start-up
time-out of 1800 s.

**Cause.** The allowance for starting was a constant 300 s, and ended where the loop began.

**Fix.** A start gets the job's start-up time-out, or 300 s if that is more. A warm-up first got the
same, and CI showed that a real hang there was then named far too late. So the job records how long
the passes of a loop's first attempt took, and a warm-up may take 1.5 times that, or else the usual
stall limit. A replacement that is much slower than the job's first processes is still named.

**Tests.** `test_a_start_may_take_its_time_out_and_a_warm_up_what_the_first_attempt_took`, which was
not run without the fix, and the tester's cases in `tests/bugs/`, which failed there.
`test_other_failures_that_follow_a_rank_set_no_host_aside` has a real hang in a warm-up.
