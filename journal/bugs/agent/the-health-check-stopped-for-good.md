# One error stopped the health check for good, and its last pass stood

**Found by** an independent model tester, as launch-6.

**How it showed.** A spare's temporary folder was gone for 3 s. Its check never ran again, and it got a place while it was ill.

**Cause.** The task died of an error that it did not expect, and a pass never aged.

**Fix.** Any error in running the check is a failed check, and the next runs as usual. Whatever else may stop it, a pass vouches only until
the next result is overdue.

**Test.** `test_a_health_check_that_cannot_be_run_fails_and_is_tried_again` in `tests/pool/test_agent.py`, seen to fail without the fix, and
the case.
