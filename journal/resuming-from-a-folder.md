# Resuming from a checkpoint folder

A rerun has a new ledger, which knows no checkpoint and counts its lineages from 0 again. Release 0.1.0
refused the folder, took the refusal for a crash, and got past its own check with the restart's higher
lineage. It then trained from step 0.

| Option | Why it lost, or won |
|---|---|
| The coordinator reads the folder | Only the script knows where it is, and a coordinator may not mount it |
| Each rank loads the latest that it sees | A zombie that completes a checkpoint between two ranks' listings gives two stages different steps |
| A subfolder for each ledger | It keeps runs apart, but does not say which came last, or where one began |
| Each lineage claims the next number with a write-once file that names its start | Chosen. One link both orders the runs and fixes the checkpoint, and the layout of 0.1.0 stays |

All but the last were rejected on paper.

**Two live runs.** A lock would keep the first run, which is kinder. But a frozen rank of a dead run holds
its lock too, and would block the rerun that the folder exists for. So the later run wins, and the earlier
one fails at its next save. Neither can touch the other's files.

**The ledger's checkpoint.** `start` names the last job's checkpoint, but the new job may have another
folder. A batch script cannot know which, and `--fresh` would make a resubmission retrain. So a
ledger's name counts only within its own job, and otherwise the folder decides.

**Pruning.** The ledger records a checkpoint at most every 30 s, so a plan may name one that has been
pruned. Keeping all since the ledger's would need ranks to know what it holds. A restart takes a later
checkpoint of the same job in its place, and never an earlier one.

**A damaged shard** is refused, and not passed over. Only the rank that loads it can know, so falling
back would need one more agreement, and it would hide a disk that corrupts data.
