# The best file held other weights, or was gone

**Found by** a model that read the journal's leftovers (B4).

**How it showed.** With `filename="best"`, Lightning saved over its best file after the job's checkpoint. A restart went
back, and nothing better came. The state then named the old score, and the file held the lost steps' weights. And a
rollback after training had ended went back to a state whose best file had been removed.

**Cause.** Rotation put off removals only, and only until training ended.

**Fix.** Each save of a path has a version, which the job's state holds. Before a monitored file is saved over, and for each
file that a kept checkpoint still names at the end, `integrations/shelf.py` links that version into the job's folder. As
training ends, a file whose version is on the shelf is put back. Both go through the fenced write that saves use.

**Options.** Putting it back at the restart would be sooner, but a replacement loads state too, and may be a save behind
its twins. Leaving the old files in place at the end would break `save_top_k`.

**What remains.** Between the restart and the end of training, the file is still the later one.

**Cost.** A monitored save, and the end of training, each take one more `job.write`. After training, the shelf holds up to
two files of each saver for each checkpoint that the job keeps. On another file system they are copied, which has no test.

**Tests.** `test_a_name_that_was_saved_again_ends_with_the_weights_that_the_state_names`,
`test_a_rollback_after_the_end_finds_its_checkpoints_best`, and on real processes
`test_lightning_too_finds_the_checkpoint_that_was_best_where_it_goes_back_to`.
