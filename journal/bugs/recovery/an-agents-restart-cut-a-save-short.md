# Restarting an agent killed the replica that was saving the job

**Found by** an independent model tester, as core-k14.

**How it showed.** The saver's agent was down for 3 s. The full restart came at once, from step 0.

**Cause.** Each draft asked afresh whether every host of that replica was heard to hold the step.

**Fix.** A save needs no agent. Once the ledger has asked for it, silence does not end the wait: only a verdict, a host's own word or the
time limit does. Before that, a stand-in's word counts as its agent's.

**Test.** `test_a_save_that_was_asked_for_is_waited_for` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix, and the
case.

**Cost.** If the saver's host really dies, the restart waits for its verdict.
