# `stop` asked a replica to save, and no rank ran its last lines

**Found by** an independent model tester, as core-s2.

**How it showed.** A host had a fatal record, and its ranks trained on, with no spare and `min_replicas = dp`. A `stop` in one slow step took 50 s.
Every step was saved, but no rank ran the lines after its loop.

**Cause.** A held job that is to stop [asks a survivor to save](a-stop-under-a-pause-saved-nothing.md). That replica gives up its sum once the step is late,
and its group never forms again, so nobody reaches the vote on the stop. We had blamed the pause, but the request was the same without one.

**Fix.** While only fatal records hold the job, and no rank is known to be dead, the request waits. It comes once nothing has moved for the stall limit,
or once the stop is as old as that limit and three steps. The case now ends in 16 s with the last lines run, paused or not.

**What else was weighed.** Withdrawing the request after its save would keep the early checkpoint. No record does only that, and a new rule in the fold
would renumber the views of stored ledgers.

**Cost.** Beside a rank that really hangs on a dead GPU, the survivor saves up to 50 s later. The job ends at about the same time, 53 s after the stop.

**Test.** `test_a_stop_asks_no_replica_to_save_while_a_slow_step_may_yet_end` in `tests/decider/test_between_jobs.py`, seen to fail without the fix, and the case.
