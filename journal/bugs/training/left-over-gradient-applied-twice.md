# A rerun after a `break` applied the last gradient again

**Found by** an independent model tester (torch-p2). The fix of
[clients-n6](last-gradient-lost-after-a-loop.md) caused it.

**How it showed.** A loop left by `break` between `optimizer.step()` and `zero_grad()`. The rerun
that went on in that loop added its first gradient to the old one, and exited 0.

**Cause.** The gradients that a loop had left were loaded for the lines after it, on the wrong guess
that such a loop always clears them at its top.

**Fix.** Those that are still there when a loop's first attempt begins are taken away, so passes
find what they did before that fix.

**Test.** `test_only_at_a_loops_end_does_a_copy_have_the_gradients_that_were_applied`.
