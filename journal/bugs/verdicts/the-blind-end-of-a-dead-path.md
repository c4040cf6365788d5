# One end of a dead path was named alone, if either end was blind

**Found by.** The developers (K31). It had no test. A sweep of 36 small jobs with a 3 s time-out showed it in five.

**How it showed.** A path died to a host that had neither agent nor stand-in. Three runs named the blind host alone, and
two named the other end, for being stuck in an operation.

**Cause.** A blind host's kernel refuses probes, which shows an open path. Linux rations refusals, so each stands for
3.5 s. With a shorter time-out, one from before the cut vouched for the whole wait.

**Fix.** A refusal vouches only for a wait that has outlasted it by a settle time.

**Test.** `test_a_dead_path_to_a_blind_host_has_both_ends_named_in_a_short_time_out` in `tests/virtual/test_innocents.py`.

**What else was tried, and costs.** We had filed this with the cases that no evidence tells apart, which was wrong. With a
time-out under 5 s, a real hang on a blind host is now named up to 3 s later. In 32 neighbouring runs no answer changed.
