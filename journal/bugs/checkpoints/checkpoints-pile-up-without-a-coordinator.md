# Checkpoints pile up while no coordinator is reached

**Found by** the project's own review.

**How it showed.** A job that trains on through an outage of its coordinators keeps every
checkpoint, until a save fails for want of room.

**Cause.** A restart loads exactly the checkpoint that the ledger holds. A writer that hears nothing
cannot tell which that is, since other hosts may still be reporting its checkpoints.

**First answer.** None. Any checkpoint from the last one known to be recorded may be the ledger's, so
deleting one seemed able to lose the only state that a restart may load.

**Fix.** What the ledger *holds* does not matter, but only what a plan *names*. That is near the last
recorded one if the writer is heard, and otherwise what another host's look has found. So a look now
leaves a mark, and the writer spares those, their neighbours and its latest (`rank/thinning.py`).

| Option | Why not |
|---|---|
| Thin the middle, and have a plan that names one load the nearest before it | It loses steps that were confirmed as saved |
| Load the nearest after it | A replaced rank may have saved that |
| Tell the ledger of only two more than it has recorded | If the ranks then die under live agents, the plan loses the outage's work |
| Margins of a few checkpoints | Our first draft. A job that saves ten times a second is always further ahead of its ledger than that, and would have deleted what its next plan named. Each margin is now also 15 minutes |

**What is left.** The coordinators hear a cut-off writer for one moment and plan at once, it never
hears them, and the new ranks take over 15 minutes to link their checkpoint. The restart is then
refused, and a rerun resumes from the latest. No step is lost.

**Test.** `test_checkpoints_do_not_pile_up_while_no_coordinator_is_reached`, and
`test_a_ledger_that_is_many_quick_checkpoints_behind_loses_none`.
