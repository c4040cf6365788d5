# An echo that was posted again named its sound host

**Found by** an independent model tester, as core-p1. [A fix](a-second-posted-fault-was-taken-for-the-first.md) had caused it, and it was never released.

**How it showed.** An undated NVLink error was put down to another host's dead GPU. The monitor's next round got its host a verdict.

**Cause.** An undated line was spent only once its monitor had been seen to repeat it. An echo is recorded within a second, long before that.

**Fix.** That is asked only of a line that a release has voided. One that was explained gets its host tested, as before.

**Test.** `test_an_echo_with_no_stamp_that_is_posted_again_only_starts_a_diagnosis` in `tests/operator/test_posted_records.py`, seen to fail without the fix, and the case.
