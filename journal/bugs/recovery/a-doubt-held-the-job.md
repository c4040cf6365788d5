# A holder in doubt held the job for good at the next fault

**Found by** an independent model tester, as pool-m1. [An earlier fix](a-doubted-holder-trained-on-untested.md) had caused it, and it was
never released.

**How it showed.** With no spare, a holder with a line that may be new trained on. A rank elsewhere was killed, and the job never restarted.

**Cause.** The doubt now fenced the holder, so every plan barred it, and only a verdict's own origins were halted to be tested.

**Fix.** It is halted and tested like those. Where no process has died, so that nobody may be halted, a restart that cannot do without it
keeps it.

**Test.** `test_a_holder_in_doubt_that_had_to_train_on_holds_up_no_restart` in `tests/pool/test_owed.py`, seen to fail without the fix, and
the case.
