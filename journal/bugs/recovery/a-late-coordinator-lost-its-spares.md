# A coordinator that was behind took its spares for lost

**Found by** a run of the main job on later code, as K116. The cause is from reading.

**How it showed.** Two plans moved only the root, though spares were idle.

**Cause.** A spare's heartbeat aged by the clock, even while newer ones waited in the coordinator's own queue.

**Fix.** It ages only as far as the coordinator has read, as every silence already did.

**Test.** `test_a_coordinator_that_is_behind_does_not_take_that_for_silence` in `tests/pool/test_readiness.py`, seen to fail without the
fix.
