# Pruning between loops failed the next recovery

**Found by** an independent model tester (loops-45, loops-46, loops-47).

**How it showed.** One kill ended the job, and its own checkpoint did not fit.

**Cause.** `prune.remove` reorders a module's parameters, which are matched by place. And a new
process had not begun the pruning that the state's keys showed.

**Fix.** Parameters keep the order that they had in `track`. Sorting them by name would have moved
the places in old checkpoints. A load begins or ends a parameter's pruning as its keys say.

**Test.** `test_a_new_process_fits_a_model_that_has_been_pruned`.
