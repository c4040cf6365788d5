# `stop` killed ranks that trained on under an old record

**Found by** an independent model tester, as the forms of tools-u8 and tools-u9 with no pause.

**How it showed.** A host logged a fatal record that its rank outlived, and there was no spare. A `stop` that came later than the job's time-out ended it at once.
With one replica nothing was saved. With two, the ranks were killed in their last lines.

**Cause.** A verdict times out by its age, and its replica was then taken to be stuck, though it moved.

**Fix.** Under a fatal record alone, a replica is stuck only once nothing has moved for the time-out. A survivor is asked to save by then.

**Test.** `test_a_stop_kills_no_ranks_that_train_on_under_an_old_record` in `tests/decider/test_between_jobs.py`, seen to fail without the fix, and both cases.
