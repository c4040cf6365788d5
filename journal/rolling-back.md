# Rolling back, and deleting nothing

## The problem

After a loss spike, an operator wants an earlier checkpoint. The only way was to stop the job and delete the later ones, which cannot be undone. A restart also always loads the newest checkpoint that it can find, so a fault just after a rollback would have undone it.

## Options

A rollback is a full restart whose plan names a step. The view remembers it, so that later restarts and runs look only at checkpoints of the new history, and pruning leaves alone all that came before. Heartbeats list the steps that are kept, so a step that does not exist is refused before anything stops.

The hard part is a checkpoint that is pruned between that heartbeat and the restart. These were weighed by reasoning:

| Option | Against |
|---|---|
| Pin it first, and restart once the ranks confirm | Two records and a state between them. It cannot work while the job is stalled |
| Fall back to the next older, or to the latest | The job would train from a step that nobody asked for |
| Prune only through the ledger | Every checkpoint would cost a record, and an outage of the coordinators would fill the disk |
| **Fail, and say so** | The window is about one heartbeat. Nothing is lost, since `start` resumes from the latest |

## Left out

Skipping the batches that caused the spike, and going forward again to a checkpoint of the abandoned history. Those checkpoints are kept, so both can be added.
