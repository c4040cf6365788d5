# A hang first got a verdict that named nobody, by bad luck

**Found by.** A test of real processes, which failed once on a busy machine.

**How it showed.** Incident 1 was unattributed, and incident 2 named the host a moment later.

**Cause.** One look decided the verdict at the deadline. A report is left out while its successor is on its way, so that
look could lack the control.

**Fix.** If a host's proof was all but complete in the last three settle times, and is now out of sight, the verdict
with no host waits.

**Test.** `test_a_control_that_is_out_of_sight_at_the_deadline_is_waited_for`.
