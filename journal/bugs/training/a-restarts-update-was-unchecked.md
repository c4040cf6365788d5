# A restart's update was unchecked

**Found by** an independent model tester (loops-41, K1).

**How it showed.** A clipping limit was lost in a full restart, and the weights ended 0.16 from a plain loop's.

**Cause.** A checkpoint's record held only a gradient.

**Fix.** It also holds each replica's random state, and 256 elements of each tensor's mean gradient and change. A restarted
job takes up those states, and if its mean agrees to 1e-4, its change and its next rates must agree too.

**Options.** Saving the whole mean and applying it again is exact, but costs a gradient's size in each checkpoint. Comparing
only norms before and after clipping needs no equal mean, but would refuse a script that divides by its tokens.

**What this cannot see.** [An average of the weights](an-untracked-average-began-again.md), which nothing that is tracked reads, and
a limit that does not bite in the first step.

**What the fix broke.** An independent model tester found that sparse and flat gradients were not sampled, so any two such
means passed for equal (torch-m6). They now are.

**Tests.** `test_a_restart_must_make_the_same_update_of_the_same_mean`.
