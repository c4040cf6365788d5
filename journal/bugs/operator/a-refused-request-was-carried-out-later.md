# A request that was refused was carried out later

**Found by** an independent model tester, as record-3.

**How it showed.** `stop` waited at a paused coordinator. Its retry got 409 from another, since the job had finished. When the first woke, it stopped the next job. A `release` or any other action could do the same.

**Cause.** A refusal left nothing in the ledger, so the late copy was checked against a later state.

**Fix.** A refusal is recorded, as a routine note under a digest of the request's id, before it is told. No request is recorded after its refusal. If a copy gets in first, the answer is 200.

A deadline on the question between a coordinator's processes was considered. It does nothing for a copy that waits in a socket or on the network.

**Test.** `test_a_late_copy_of_a_request_that_another_coordinator_has_refused_is_refused` in `tests/ledger/test_refusals.py` and `test_a_refusal_is_told_only_once_it_is_recorded_before_any_other_try` in `tests/operator/test_api.py`, seen to fail without the fix, and the case.

**Cost.** Each refusal takes a round of the ledger and a slot. An id that was refused stays refused, so the simulator's operator now retries an eviction under a new one.

**An empty ledger** records no refusal, since that entry would begin a new ledger on disks that may be about to be restored. So at first a late copy could still follow its 409. Such a refusal now has status 425, which speaks only for its own try, and the client calls it final only if no earlier try is unanswered. Keeping refusals in memory until the ledger begins would only have narrowed the race. `tests/operator/test_empty_refusals.py` shows both halves.
