# An untracked head with its own optimizer was not refused

**Found by** an independent model tester (clients-n14).

**How it showed.** An automatic loop never trained it, and in a manual one each replica trained another.

**Cause.** The guards looked only at optimizers of tracked parameters.

**Fix.** An optimizer is refused if a loop's first passes give its untracked weights a gradient, unless it has stepped within them,
as that of an inner loop does, or a bare own object may hold it.

**What the fix broke.** An independent model tester found that a critic which was fitted in the set-up was refused (torch-p9). An optimizer
with state from before the loop is now passed over, and a manual loop is refused only once it steps one after `reduce()`.

**Tests.** `test_an_untracked_head_is_refused_unless_an_inner_loop_steps_it`.
