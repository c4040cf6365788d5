# Scripts that the recorded place first got wrong

**Found by** an independent model tester (training-r1 to training-r9).

**How it showed.** A list of tasks that a tracked count cuts short trained the wrong task, after a
restart or in a rerun's replacement. A printed `job.step` let an earlier export be written again, or
a job end early with status 0. A loop in a generator was taken for the one before it. Four sound
scripts failed: a progress bar in the lead alone, a new schedule for each phase, one `steps`
iterated in several phases, and a copy of an export.

**Cause.** Only integers told the rounds of a `for` apart. A rerun forgot the calls that it had left
out. Asking for `job.step` was taken as skipping by it. A call's phase was fixed too early, and
ignored when the totals were equal. The list of schedulers kept dropped ones alive.

**Fix.** Strings count too. A rerun of the same script keeps the job's calls. Asking excuses only
the job's own loop. The phase is taken at the `for`, and another line will do in the same round.
Dropped schedulers are collected, and a copy is no read. Three scripts now fail with a refusal and
stay open: a `while` over a tracked count with one total, early stopping between epochs without
`job.phases`, and replicas that break at different steps. A `break` inside the script's own
generator is still saved only at its next loop or its end.

**Test.** `test_a_scheduler_that_the_script_has_dropped_is_no_rival_to_its_successor`, and the
testers' scripts for those cases.
