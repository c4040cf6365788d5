# A restart was refused for a score that is always set before it is used

**Found by** a model that tested the fix of [a lost patience count](a-lost-patience-count-was-silent.md), and wrote none
of it. No release had the bug.

**How it showed.** A script evaluates in every fifth step, gives the score to a tracked scheduler at once, and logs the
latest in each step. After a full restart the job failed with "step 10 leaves `score` otherwise". 0.4.0 trained it to
its end.

**Cause.** The search for numbers that steer training ignored the lines' order. The old score is only ever printed.

**Fix.** A line that reads a name which the same step is sure to have set counts only for that name's sources. What is
set before the job's loop, or in only one branch, counts as before.

**Tests.** `test_only_what_leads_to_an_update_or_the_loops_end_steers` and
`test_one_that_is_set_before_the_jobs_loop_lasts_from_step_to_step`, in `tests/pytorch/test_steering.py`.
