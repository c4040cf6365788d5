# A writer's wrong update stayed in its checkpoint

**Found by** the developers, as a stated limit (K9).

**How it showed.** The writer's weights went wrong in the update before a checkpoint. The next vote
healed it, but the checkpoint stayed wrong, for any later restart to load.

**Cause.** A save comes before the vote that compares the saved state, and a shard was never
replaced.

**Fix.** The step after a checkpoint compares the whole state, so a wrong moment shows there too. If
the writer is odd, its successor saves that step again, by a rename over the old shard. The odd
writer only ever links, so the right shard stays whichever ends first.

**Options.** Deleting the shard would fail a restart whose plan names it. Holding each save until
the next vote would close the window altogether, but a hang or a crash in that step would then lose
a whole interval of sound work, which is far likelier. Neither was built.

**A late second save.** `test_a_second_save_that_wakes_late_harms_no_checkpoint` pauses it at three points, while the job prunes, restarts,
is rerun or saves on. No later checkpoint and no open file changed, and a step that it revives is pruned again.

**Cost.** One more hash of the state for each checkpoint.

**Still open.** A job that dies before the second save loads the wrong one. No twin's state is left
to hold it against, so it looks like any sound checkpoint. A fix is left to finish. The checkpoint holds a digest of the weights and
the optimizers' tensors, and two twins leave theirs beside it. It is passed over if both outvote it, or if none agrees and its writer never
applied the next step. A draft of that made the expected failure pass once. It got no other test, and so was left out.

**Test.** `test_a_wrong_update_in_the_writer_is_not_saved`, and the expected failure
`test_nor_is_it_loaded_if_the_job_dies_before_its_next_vote`.
