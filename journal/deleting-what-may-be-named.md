# Deleting a checkpoint that something may still name

## The problem

[A second reading](a-second-reading.md) left two races with no test, and [rollbacks](rolling-back.md) a third. In each a writer decides that a checkpoint may go, and meanwhile the ledger comes to name it. The restart then fails the job. No step was lost for good, since a rerun resumes from the latest, but that takes an operator. The options that lost were weighed by reasoning.

## A failed save that a former writer completes

The writer saw step 20 incomplete. A former writer then linked the last shard and told of it, and the writer removed the folder. A test that wakes the former writer after each of the other's calls failed at 3 of 15 places.

| Option | Against |
|---|---|
| Clear only before the ledger's checkpoint | A full disk would never get a later one |
| Rename the folder, look in it, and rename it back | A crash in between hides the ledger's checkpoint |
| Take the missing shard's name first | Every listing would count the checkpoint as complete |
| Mark, and remove the mark afterwards | Two writers clear at once, and one would remove the other's mark |
| **Mark for good, then look again by name** | A replica that is one step behind cannot save that very step for a restart. That costs time only |

A writer looks for the mark after it has linked its shard, and so does whoever would tell of the checkpoint. One side always sees the other. The mark is a link to the intent, so it needs no room. Where even a name has none, the writer clears without it, since the shard needs a name too.

## A rollback's checkpoint

The first entry put the window at one heartbeat. It was longer: a writer that was cut off pruned all before the ledger's checkpoint, while the coordinators still offered its last list.

| Option | Against |
|---|---|
| Go on from the latest, and say so | The job would train from a step that nobody asked for |
| Record the oldest offered step in the ledger | As exact, but it takes a field in a record and in the view, and a job whose list never arrives would prune nothing |
| Refuse while the list is older than the ledger's checkpoint | Heartbeats are periodic, so that is so for a moment after most saves |
| **Keep the last `keep` up to the ledger's checkpoint, and hold the request until a list reaches that far** | One more checkpoint stays for the 2 s or so until the record |

With no quorum, the `keep` that led to the ledger's checkpoint now all stay, where they used to go one by one. So a disk with room for only one more takes one save, and no other until the quorum returns.

A job that has ended its script prunes as before. To spare them there too would have added up to 3 s to most exits, and 10 s to a preemption that has lost its coordinator. So a rollback in a job's last heartbeat can still fail it. So can a step that is older than the 100 that a heartbeat lists, which nobody checks.

## Thinning

The coordinators hear a cut-off writer for a moment, and plan a restart from its latest. It never hears them, trains on, and thins that checkpoint 15 minutes later.

| Option | Against |
|---|---|
| Load the nearest before it | That is at the outage's start |
| Have agents mark what a plan names | The coordinators may be gone again before any agent hears the plan |
| Have every full restart wait for a look | It would delay all for a rare case |
| **The writer says when it is far ahead of what it has heard, and then a plan waits for a look** | One more field in a heartbeat |

It says so one checkpoint early, since another host may tell of a checkpoint first. As for a silent writer, the plan goes ahead after `join_timeout_s` if no other host can see the folder.

## The model

| New world | States | Planted bugs that it finds |
|---|---|---|
| Slices, with a restart or a rerun | 1,756 and 4,100 | A parent that is linked without its slices |
| A former writer, of whole shards or of slices | 2,998 and 1,620 | No mark; no second look; an index that trusts its first look at the slices |
| A writer that hears nothing | 26,702 with nine saves. CI runs eight | It thins in silence; a look leaves no mark |
| A rollback | 947 | It prunes what it has listed |

All have one shard. The model restates what the decider allows, and `tests/decider/test_writers.py` holds the decider to that.

## What is open

The two rollbacks and the plan that no look precedes each have an expected failure in `tests/decider/test_deleted_checkpoints.py`. There the decider hears what a real folder holds, and the plan's ranks then load from it.

## What keeping a fixture found

To keep an export that every supported PyTorch can open, we wrote it under 2.11. `job.export` raised there, since that release's `dcp.save` returns metadata that does not say where the tensors lie. No test of exports ran under 2.11. The metadata is now read back from its file.
