# A step after an automatic loop applied the last gradient again

**Found by** an independent model tester, as a lead, and then by another (clients-t3), whose frozen body moved while a new head was fitted.

**How it showed.** `optimizer.step()` after an automatic loop moved a bias by 0.01, though the manual says that the gradients are cleared.
Release b67a5793 does the same. The fix of [torch-p4](gradients-gone-after-a-loop.md) had brought it back.

**Cause.** Spent gradients stay readable, and only a backward pass or the next loop cleared them.

**Fix.** The loop's end notes their digest. An optimizer that steps on them finds them cleared, if they are still the same.

**Options.** Their ids would cost nothing, but a gradient that is set by hand after `zero_grad()` may get a freed id, and its update would be
lost. A version counter misses `.grad.data`, by which Reptile's outer step is often written. So a script that changes them in any way,
even by clipping, steps on what it has made.

**Cost.** One digest of the gradients at each automatic loop's end.

**Test.** `test_a_step_after_an_automatic_loop_does_not_apply_its_last_gradient_again`.
