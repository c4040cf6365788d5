# Each repeat of an old undated line restarted a replica

**Found by** an independent model tester, as pool-m5. [An earlier fix](a-doubted-holder-trained-on-untested.md) had caused it, and it was
never released.

**How it showed.** A monitor posted the same line in every round, and the job had 14 plans in 70 s.

**Cause.** Nothing remembered that a test had answered that line.

**Fix.** It fences its host once after each release, and again after `strike_age_s`. In between, `status` shows the host as in doubt, and it
is tested once it is idle.

**Test.** `test_a_line_that_is_posted_in_every_round_costs_only_one_swap` in `tests/pool/test_failures.py`, seen to fail without the fix,
and the case.
