# A suspect in a parked replica was never tested

**Found by** an independent model tester, as blame-7.

**How it showed.** An idle holder of a parked replica logged an NVLink error. It stayed fenced, so the replica never trained again, and
`diagnose` refused it.

**Cause.** Holding a place was taken for running ranks, in three places.

**Fix.** `JobState.runs_ranks` says it once, for diagnoses, requests, evictions and offences.

**Test.** `test_a_suspect_that_holds_a_place_in_a_parked_replica` in `tests/pool/test_owed.py`, seen to fail without the fix, and the case.
