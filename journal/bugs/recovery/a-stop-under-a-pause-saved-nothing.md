# `stop` under a pause threw away the survivors' steps

**Found by** an independent model tester, as tools-q4.

**How it showed.** With `min_replicas = dp`, no spare and plans paused, a GPU died. `stop` ended the job with no checkpoint after 77 steps.

**Cause.** [A pause withdraws](a-save-that-was-called-off.md) the request to save, since it puts off the restart. It does not put off the job's end.

**Fix.** Survivors are asked under a pause too, if the job is about to end.

**Test.** `test_a_stop_has_the_survivors_save_though_plans_are_paused` in `tests/decider/test_between_jobs.py`, seen to fail without the fix,
and the case.
