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

**A job that dies before that vote** used to load the wrong shard: a weight of 1234.5 where the twins held under 1. Now the checkpoint holds a
digest of the weights and the optimizers' tensors, and two twins leave theirs beside it. It is passed over if both outvote it, or if none agrees
and its writer never applied the next step. A rerun cannot pass one over, so it is refused, and told both ways on. The first draft left out a
loop's last step, whose save comes before the vote to leave.

**Cost.** Two more hashes of the state for each checkpoint, in its writer and two twins, and two small files for each shard. Of two replicas that
differ, the twin may be the wrong one, and a sound checkpoint is then passed over.

**A job that dies before any twin has come to that step** left only the writer's word in the folder, as a sound job that dies there does.
Passing all those over at the load would lose checkpoints that had been confirmed, perhaps with their elders pruned. So the shard is now
written as before, and gets its name only once a twin's digest is beside it, a vote has passed on that state, or the replica is asked to save
before a restart. A writer that trains alone waits for nothing. This is not the option above that we feared: twins leave their digests at the
top of the step, so a hang or a crash in it loses no checkpoint. Only loops whose passes change weights wait for the vote, as they have no digest.

We first thought of a marker file that made a whole folder count as incomplete. But votes also tell the ledger of checkpoints, so the ledger
and the folder could have disagreed, and a rerun after a `stop` would have gone back. Holding the link leaves one meaning of "complete".
A save with no room for a copy is written by the same thread while training waits for the write alone, or the writer could not get to the vote.

**Tests.** `test_a_wrong_update_in_the_writer_is_not_saved`, `test_nor_is_it_loaded_if_the_job_dies_before_its_next_vote`,
`test_one_odd_twin_of_two_costs_no_checkpoint`, `test_a_rerun_is_refused_a_disputed_checkpoint_at_a_loops_end`, and
`test_nor_if_it_dies_before_any_twin_has_come_to_that_step`.
