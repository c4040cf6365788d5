# The same four sit-outs convicted a host twice

**Found by** an independent model tester, as blame-2.

**How it showed.** A flaky host was swapped, passed its diagnosis and got a place. In the next slot a second verdict cited the same
sit-outs, and it was drained.

**Cause.** Only a release cleared a host's sit-outs, and hosts had come to return without one.

**Fix.** They are cleared by any closing that sets the host aside, and when a job begins. Clearing them only for a verdict of flakiness
would have left another way: three flaps and a real outage, which has its own verdict, also make four.

**Test.** `test_sit_outs_that_have_been_answered_for_count_no_more` in `tests/pool/test_offences.py`, seen to fail without the fix, and the
case.
