# A shadow that hung in its update held the job up

**Found by** an independent model tester, as steps-16.

**How it showed.** It held up a step of 6 s by 12 s, where the manual says about 2.

**Cause.** A late shadow was dropped only if it was in the job's step, and this one had yet to end the step before.

**Fix.** It may be in either. The same case now costs 1.2 s.

**Test.** `test_one_that_hangs_in_its_update_holds_up_a_step_no_longer`.
