# A phase that opened again unfroze one more layer

**Found by** an independent model tester (clients-t15).

**How it showed.** Each phase unfroze the last layer that was still frozen. A full restart was refused, and a rerun trained one layer too many.

**Cause.** The opening lines ran on the checkpoint's flags, and chose the next layer. A checkpoint holds only flags that have changed, so nothing froze it again.

**Fix.** If the job had changed any flag, the load at its loop first gives all flags what they had before the phase opened. A job that changed
none may still be rerun by a script that freezes something there.

**The wrong guess** was to take the flags after earlier phases' had been put back. A writer that joined late does not save a flag that is as it
was built, so such a layer would have stayed unfrozen. We saw that by reading, before it landed.

**Still open.** By reading, such lines are not undone if a test of `job.step` then skips the loop. We did not run that.

**Test.** `test_a_phase_that_opens_again_does_not_unfreeze_one_more_layer`.
