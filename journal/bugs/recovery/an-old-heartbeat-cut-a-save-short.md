# A heartbeat from before the request cut a save short

**Found by** an independent model tester, as core-n6.

**How it showed.** A coordinator's cut healed while a replica was saving for a full restart. It made that restart at once, from the older checkpoint.

**Cause.** It took the saver's host for heard, by a heartbeat from before the replica sat out. That told of no step in the present view.

**Fix.** A host's word counts against its save only once it has heard of the request, and cannot have been queued.

**Test.** `test_a_heartbeat_from_before_the_request_cuts_no_save_short` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix,
and `tests/bugs/record/returning_coordinator_cuts_rescue.py`.
