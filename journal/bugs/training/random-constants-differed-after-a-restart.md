# Random constants differed between replicas after a restart

**Found by** an independent model tester (numbers-3, loops-25).

**How it showed.** Replicas that were seeded apart trained different models from a checkpoint on.

**Cause.** Step 0 aligned buffers with `persistent=False`, but checkpoints held only those that had
changed.

**Fix.** A constant that replicas are found to have built differently is state from then on. Saving
every constant was rejected, since a rerun could then not change a rotary table. Checkpoints of
earlier releases still lack such buffers.

**Test.** `test_what_replicas_built_differently_is_the_lowest_ones_after_a_restart_too`.
