# `start_from` trained the epochs that had ended again

**Found by** an independent model tester (saves-2).

**How it showed.** With totals of `job.step + 10`, a job of 40 steps ended at step 60 or 65, and exited 0.

**Cause.** An export held no phase, and stood for the end of the first loop.

**Fix.** An export carries a bookmark: see [the decision](../../an-export-carries-its-phase.md). A folder with none is
refused where a total is counted from `job.step`.

**Cost.** Exports have format 2. Each process takes one more digest of the state in each phase.

**Tests.** `test_a_script_goes_on_from_any_of_its_exports_as_if_it_had_not_stopped` and
`test_one_from_between_two_phases_goes_on_with_the_next`.
