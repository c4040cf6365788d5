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

## Later

Two of the three bars have gone. Twins' digests now dispute a wrong checkpoint, so a split at a checkpoint's step goes back to the one
before it. And a later loop's first steps go back like any others, since an epoch's start is no likelier to be a mistake than a flip.

The bar after a copy stays. We looked for evidence that would part a flip from a lost setting:

| Idea | Why not |
|---|---|
| A flip moves few elements | So does `if flag: bias.clamp_()` |
| Retrain from the checkpoint, and see whose weights come again | Both new processes lack the setting, so they match the joiner in both cases |
| Heal the younger process, and refuse if it differs again | If the elder flipped, both then hold the wrong weights |

`test_weights_that_part_after_a_copy_end_the_job_with_both_causes_and_no_host_named` runs both, and the message now gives both causes first.

**A find.** We flipped a weight at nine places around a rejoin. No verdict named a host for it. But the third idea is what the vote does in a
joiner's first two steps: the elder's flip was copied, and the job exited 0. That is the lone replica's blind spot, two steps longer.

**A mistake on the way.** A script that parts at a checkpoint's step every time then restarted for ever. Going back takes two restarts,
and the lineage between them had no mark, so each split looked like the first. That lineage is now marked as it finds the dispute.

## A joiner and its only twin

We tried again to close those two steps, on paper.

| Idea | Why not |
|---|---|
| Refuse, as in later steps | It stops a script whose first update in a new process uses an untracked value, such as a rate that the last iteration left. 0.3.0 trains that rightly, by this copy. Such a job would stop at every fault, for a flip within two steps |
| Refuse only if weights differ, and heal counts and rates | That script's weights differ too |
| Go back to the checkpoint | Both then lack the setting, in silence |
| Let the elder hash its weights after each update | A wrong update is hashed as it is, and the lines after the block may change weights |

None touches the longer time in which the elder trains alone. So the copy stays, and the log now names both causes and what to do.
`test_a_joiner_that_differs_from_its_only_twin_takes_its_state_and_names_both_causes` and `test_an_update_that_a_replica_makes_alone_stands_whatever_its_cause` each run both executions. The [second reader](../../checks-that-changed-for-0.4.0.md#the-last-changes) kept the first as an open bug, since a copy is not the safer action.

## Leftovers

We had asked what parts a flip from *any* untracked setting, and nothing does. But the scripts that the copy served are a smaller set.
A setting that a joiner lacks for good is refused two steps later anyway. Only one that it lacks *for a step* was ever trained rightly, and
that leaves evidence: the seal's digest of it differs between the two as the step begins, and is equal after it.

So we made the copy only for such a leftover, and otherwise refused, as in later steps.

| Idea | Why not |
|---|---|
| Copy if any untracked value differed | A list of losses or a timer always does, so nearly every real script would keep the bug |
| Repeat the update | The script's lines after the block cannot be run again |
| Test the hosts | A single flip passes every test |
| Ask the twin once the vote has differed | A third replica that is let in by the same vote changes the group, and a sound job would be refused. The digests ride on the step's reports |

**That was wrong too.** A second reader added one line that prints the steps since the last print. Its counter is a leftover that no update
reads, and a flip beside it was copied, under a false cause. Nothing shows what an update has read, and the state before it is gone, so
it cannot be repeated. Both scripts are now refused, and the leftover is named: tracking it takes two lines.

**Cost.** A sound script with such a variable, left with one replica, now stops at its rejoin, and its rerun trains again from the last
checkpoint. A save at each such join would spare those steps, and is not built.

`test_nor_is_a_flip_beside_a_leftover_that_no_update_reads` and `test_a_joiner_whose_first_update_lacks_a_leftover_is_told_to_track_it` hold both sides.
