# A rerun counted its total again

**Found by** an independent model tester (training-r14, K4).

**How it showed.** `job.steps(job.step + 20)` trained a resumed phase for 20 steps more.

**Cause.** A rerun's total always stood.

**Fix.** On the way to its first loop, a rerun's `job.step` is an `int` that notes what is added to it. If that is the loop's
old length, the old total stands.

**Options.** Noting only that `job.step` was read would take a script that prints it, and goes from 20 steps to 40, for one
that counts.

**What the fix broke.** An independent model tester found that a plain total was ignored if the script added 20 to `job.step`
for another purpose (torch-m8). The total must now be that very sum, so one that `min` has cut to a limit is missed.

**Tests.** tests/loops/test_totals.py, and `test_a_mended_script_that_counts_its_totals_does_not_run_its_first_loop_again`.
