# One flipped weight ended a job of two replicas, and blamed the script

**Found by** the developers, as a stated limit (K67).

**How it showed.** The job failed with advice on how to write the loop.

**Cause.** Two digests give no majority, and every such split was a refusal.

**Fix.** If only tensors of a module or an optimizer differ, all go back to the checkpoint, with no
host named. The lineage is marked, and a split in the next one is refused, since a script's mistake
comes again. The refusal now names a broken host as the other cause.

**The first design was unsafe.** It restarted after any first split. But a replacement that lacks an
untracked clipping limit splits too, and a restart would lose that limit in both replicas, and hide
it. So there is no restart once either process has copied its twin's state. Nor is there one in a
loop's first steps, or at a checkpoint's own step, whose shard may be the wrong one. Those stay
open: the evidence is that of a script's mistake, or there is nothing certain to go back to.

**Cost.** A script whose replicas part late is refused one full restart later.

**Test.** `test_two_replicas_outlive_a_flipped_weight`,
`test_two_that_differ_again_after_going_back_are_refused`, and the expected failure
`test_two_replicas_outlive_a_weight_that_flips_after_a_replacement`.
