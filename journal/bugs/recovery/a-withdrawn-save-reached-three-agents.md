# A pause that withdrew a save was told to only three agents

**Found by** reading. It was never released, and we did not show it on real processes.

**How it showed.** In a job of six hosts, the saver's agents were not sent the view that [withdraws its request](a-save-that-was-called-off.md).

**Cause.** Whether all agents are told went by the record's kind, and a `pause` had not changed the view before that fix.

**Fix.** Any record that changes the view is told to all.

**Test.** `test_every_agent_is_told_when_a_pause_withdraws_that_request` in `tests/decider/test_rollbacks.py`, seen to fail without the fix.
