# A rerun repeated epochs whose totals came from `job.step`

**Found by** an independent model tester (tools-h5).

**How it showed.** With `first, began = job.step, time.time()` and `steps(first + 10)`, a stopped
job went back to its first epoch, and trained 54 steps for 40.

**Cause.** Whether a total is [counted from the step](total-from-job-step.md) was told from two
spellings alone.

**Fix.** It also is if the script has kept or passed on `job.step` in any way, and the total lies as
far from that as a recorded call's did from its own first step. A subclass of `int` that follows the
value was rejected, since it would get into the script's state.

**Test.** `test_a_rerun_finds_its_epoch_however_a_total_is_counted_from_the_step`, which fails
without the fix.
