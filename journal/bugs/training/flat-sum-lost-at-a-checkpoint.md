# A checkpoint lacked the sum that `reduce(buffers=...)` carried

**Found by** an independent model tester (torch-m7).

**How it showed.** A loop added up three steps in a flat buffer. A restart from within such a sum
was refused, and the rerun lost two batches and exited 0.

**Cause.** Only a twin's copy had those buffers. Saving them is not enough, since a new process
learns where they are only in `reduce()`, after its passes have written to them.

**Fix.** The checkpoint has each buffer that is not zero. A process that has yet to see the buffers
keeps the values as owed. At its first `reduce()` they become what a rewind restores, and it asks,
by its vote, for the attempt to be run again. So all ranks of a replica repeat or none, also in a
job of one replica. A joiner that had no warm-up takes the same path.

**The first idea was wrong.** It was to add the saved values at the first `reduce()`. A loop that
clears its buffer at the top of a step, as Megatron does, would then apply the last gradient twice.
Adding is kept only for a loop that cannot repeat, and only if it has an optimizer which had not
stepped on that mean.

**Cost.** A buffer that is not zero between steps makes each checkpoint larger by its size.

**It caused a bug.** A sum that the lines between two loops had cleared
[came back](a-cleared-flat-sum-came-back.md).

**Test.** `test_a_checkpoint_has_what_flat_gradients_carry_into_the_next_step`, and six real jobs in
`test_each_batch_in_a_flat_sum_is_applied_once_across_a_checkpoint`.
