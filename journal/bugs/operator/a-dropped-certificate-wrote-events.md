# A dropped certificate still wrote events

**Found by.** An independent model tester (upkeep-6).

**How it showed.** An agent started with old credentials 30 s after `drop`, and every gateway stored its 200 events.

**Cause.** A gateway looked at its files only at a handshake, in the background. So that handshake used the old authority,
and the connection stayed open.

**Fix.** The thread that reads credentials watches the files of every listener: each half second for a coordinator, and each
5 s for a rank. The API's own task for that is gone.

**Test.** `test_a_listener_that_nobody_calls_drops_the_old_authority` in `tests/wire/test_rotation.py`.
