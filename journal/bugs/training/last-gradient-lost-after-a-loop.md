# The lines after a loop found no gradients after a restart

**Found by** an independent model tester (clients-n6).

**How it showed.** A script froze a tensor after each epoch, chosen by the last mean gradient. After
a restart from an epoch's end it froze nothing, and exited 0.

**Cause.** A copy had only gradients that a later step would use.

**Fix.** At a loop's end, a checkpoint and a twin's copy also have those that were applied and are
still in `.grad`. One that no longer fits its parameter is left out, so a rerun in another type
still loads.

**Cost.** For a loop that clears its gradients at the top, that checkpoint is larger by their size,
and is read again at the loop.

**Test.** `test_only_at_a_loops_end_does_a_copy_have_the_gradients_that_were_applied`.
