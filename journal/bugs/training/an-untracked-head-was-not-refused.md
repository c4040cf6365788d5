# An untracked head with its own optimizer was not refused

**Found by** an independent model tester (clients-n14).

**How it showed.** An automatic loop never trained it, and in a manual one each replica trained another.

**Cause.** The guards looked only at optimizers of tracked parameters.

**Fix.** An optimizer is refused if a loop's first passes give its untracked weights a gradient, unless it has stepped within them,
as that of an inner loop does, or a bare own object may hold it.

**Tests.** `test_an_untracked_head_is_refused_unless_an_inner_loop_steps_it`.
