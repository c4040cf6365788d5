# A slow warm-up, or a slow start, was named as a hang

**Found by** an independent model tester (clients-e13 and clients-e9).

**How it showed.** With a first pass of 70 s, as under `torch.compile`, one kill quarantined every
spare in turn. A process that took 420 s between `join` and its loop was killed, under a start-up
time-out of 1800 s.

**Cause.** The allowance for starting was a constant 300 s, and ended where the loop began.

**Fix.** It is the job's start-up time-out, or 300 s if that is more. A warm-up gets the same again.
So a real hang in either is named that much later. No twin waits for a warm-up.

**Test.** `test_the_start_up_time_out_covers_building_the_model_and_a_warm_up`. It was not run
without the fix; the tester's cases in `tests/bugs/` failed there.
`test_a_hang_in_a_warm_up_is_named_once_its_allowance_has_run_out` shows that a real one is named.
