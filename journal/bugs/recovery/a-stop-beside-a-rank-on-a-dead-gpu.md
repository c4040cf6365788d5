# `stop` did not end a held job whose rank hung on a dead GPU

**Found by** an independent model tester, as a lead. We reproduced it on real processes.

**How it showed.** With no spare and `min_replicas = dp`, a GPU fell off the bus and its rank hung. At `stop` the other replica saved step 27,
and 70 s later the job still stood.

**Cause.** A held job [ended](a-stop-never-ended-a-held-job.md) only once a replica was dead or had timed out, and ten minutes late if the
stop came before the verdict.

**Fix.** It also ends once a record shows the fault, the checkpoint has the last step, nothing has moved for the stall limit, and a rank is heard to be inside a step.
Taking every fatal record for a lost replica would be shorter, but its ranks may train on to their vote, or be in the lines after their loop.

**Test.** `test_a_stop_ends_a_held_job_whose_rank_hangs_on_a_dead_gpu` in `tests/decider/test_between_jobs.py`, seen to fail without the fix,
has those two sound uses as well. `tests/bugs/blame/stop_beside_a_hung_rank.py` now ends with every step saved.

**A wrong first try** ended the job as soon as nothing moved. An independent model tester showed (core-s2) that one slow step then cost the
script its last lines. The same test has that. Its form with `--paused` had [another cause](a-stop-asked-for-a-needless-save.md).

**What stays.** A hang with no record may resume, so `stop` waits for the job's time-out. So it does if no replica can save. `stop --now` ends both.
