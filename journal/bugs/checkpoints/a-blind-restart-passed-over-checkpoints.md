# A restart that nobody could inform passed over saved checkpoints

**Found by** an independent model tester, as core-q7, and it was listed as a known issue.

**How it showed.** The writer was silent, and no host could look in the folder, or none knew its path. The plan named an older checkpoint or none, and the job trained those steps again.

**Cause.** After `join_timeout_s`, no answer counted as no checkpoint. [The first attempt](../recovery/a-folder-that-the-ledger-never-learned.md) had the new ranks load what they found, which may have been saved after the plan.

**Fix.** Such a plan lists the silent writer in `ended`, with a generation of 0. If that writer has signed a later checkpoint, the new ranks load neither. The job fails, and says that a new `start` resumes from the later one. If there is none, the restart goes on as before.

**Test.** `test_a_restart_that_was_planned_blind_passes_over_no_checkpoint` in `tests/rank/test_folder.py`, and `test_a_plan_names_a_silent_writer_whose_folder_nobody_has_seen` in `tests/decider/test_writers.py`.

**Cost.** In that case the job waits for an operator, where it used to train on.

**Not chosen.** To hold the plan itself would stop every job whose writer's host dies before `join`, when there is nothing to lose.
