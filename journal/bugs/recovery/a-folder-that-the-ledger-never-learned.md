# Nobody looked in the folder of a job whose first step was missed

**Found by** an independent model tester, as core-q7.

**How it showed.** The coordinators were cut off while ranks started. The job saved step 60, and all its hosts then lost power for good.
Spares began from step 0.

**Cause.** [Looks in the folder](a-writer-that-never-returned.md) need its path, which the ledger learned only with the job's first step.

**Fix.** A coordinator also takes the path from any heartbeat of this job, which has it from the script's `join` on.

**What stays.** In the tester's run the cut comes before `join`, so no process that survives has ever known the path: the script alone names
it. The new ranks know it, but they start after the plan. To them, a checkpoint from before the plan and one that a cut-off host saved
after it are the same files, and [loading the second](a-restart-loaded-a-zombies-checkpoint.md) breaks the fence. So the job's file can now name the
folder, as `job.checkpoints`. Without that, the two executions give the same plan, which loads neither.

**Test.** `test_a_checkpoint_is_loaded_though_the_jobs_first_step_was_never_heard_of` in `tests/decider/test_writers.py`, seen to fail without
the fix. `test_in_a_folder_that_nobody_has_named_one_from_before_the_plan_looks_like_one_from_after` has the rest.

**An attempt.** If the ledger knew neither the folder nor a checkpoint, we had the plan let its ranks load the latest that its writers had left. On real processes:

| The hosts that were never heard | As it is | The attempt |
|---|---|---|
| Lose power, having saved step 60 (core-q7) | Step 0 is loaded | Step 60 is loaded |
| Are only cut off, are evicted at about step 20, and train on | Step 0 is loaded | Step 60 is loaded, which replaced ranks trained after the plan |

The second breaks the fence, so it was not kept.

**Two ways to do without the setting**, neither built. `join` could wait until the ledger has the path, but then a job could not begin to train
without a quorum. Or the new ranks could tell the path, and a second plan load what is then in the folder. That is the attempt again, one plan later.

**A folder that is slow to list.** The plan gave the looks four heartbeats, and nothing said whether one had ended. A heartbeat now gives the
age of a look that has just ended, and the plan waits for one that began after the writer fell silent, up to `policy.join_timeout_s`. An age
serves whichever coordinator asked, where an echoed number would serve only one. A host that lacks the mount gives no answer, since its quick
"nothing" would end the wait. With a listing of 20 s the plan loads step 5, where it loaded nothing.
