# Compacting the ledger, and snapshots that outlive their code

## The problem

[Trimming](trimming-the-ledger.md) only moved records aside. A job that saves at every step adds 3.2 million a year, with a row of
`history` and four bytes of memory for each. Snapshots were pickles under a digest of the source, so a changed comment voided
them, and the next start replayed that year for 15 minutes. No verdict's evidence may be lost in mending either.

## What to delete

| Option | Result |
|---|---|
| Delete all before a snapshot, as Raft does, and keep bundles in a store of their own | Not built. The snapshot becomes the only copy of the state, so the planner's private fields become a format to read for ever. The bundles would need their own replication, repair and backup |
| Record a checkpoint once a minute at most | Not built. It only slows the growth, and delays pruning |
| Drop only the records that leave no trace, as Kafka's compacted logs do | Kept. The state stays a fold over records, and a snapshot stays a cache |

So the ledger grows with incidents and operators' actions, and no longer with time. That is as bounded as it can be while every
verdict is kept. It is also the smaller part: a year of checkpoints took 27 MiB, and an incident of the main job takes 0.1 to 0.5 MB.

A checkpoint's record is not always without a trace. Its stamp is charged to any open incident, it can end a count of restarts, and a
clock that jumped can age a strike. Only the fold knows, and compaction should not need the fold. So the proposer, whose state is of
that very slot, marks the record as *transient*. A run of those shrinks to its last.

## Gaps, and forks

Each slot's digest covers all values before it, and cannot be worked out across a gap. So a gap is stored as the mark at its end.
A member whose ledger ends inside a gap has nothing to compare its own digest with.

| Option | Result |
|---|---|
| Leave transient values out of the digest | Not built. Two recent histories that differ in a checkpoint would look alike |
| Each mark also has the digest as of the latest value that is not transient | Kept. A member skips to a gap's end only if it has that digest itself. A fork goes unseen only if it consists of superseded checkpoints |

Members compact when they like, and need no agreement. The exhaustive model has three worlds for this: a voter that catches up
from inside a gap, a gap that is in flight as a disk is lost, and a backup that is taken across a compaction. It catches a member
that skips to any mark. The random search compacts, restores backups and changes members too.

A backup used to copy volumes in ascending order. It could then copy one, and find the next already joined to it and gone.
It now goes from the latest to the earliest. A reader that walks them has the same race, and steps back.

## Snapshots

| Option | Result |
|---|---|
| Pickles under a digest of only the fold's files | Not built. Those change in nearly every release |
| A table of each class's stored fields, kept apart | Not built. Whoever adds a field must remember the table |
| Dataclasses | Built. Every empty dict needed a factory, and an attribute outside the fields would be lost in silence |
| Structs, stored by their fields' names | Kept. An attribute that is not declared raises |

A new field takes its default, which is wrong if old records would have filled it. A kept set of snapshots is held against a replay
by today's code, and fails when the format must be raised. It sees only what three fuzzed ledgers exercise.

## Wrong guesses

- **Nothing depends on which copy it has.** A pickle keeps two references to one object, and a typed decoding does not. We had found
  the open incidents and charges. The test against replays found the open diagnoses, which never ended after a start.
- **With a snapshot, a start is quick.** It still read every volume for its checksum, at 0.7 s for each GB, and a year of five faults an
  hour is about 13 GB. A start now checks the latest GiB, and a thread checks the rest. So damage to an older volume is repaired at the
  second start after it, and no longer the first.

## Results

[The manual](../docs/performance.md#the-ledger) has the figures. A replay with no snapshot is still slow, since it is now mostly incidents: each
record walks the job's hosts, in `Reach.expect` (31%) and `View.places` (22%). A ledger from an earlier release has no transient
records, so its part never shrinks.
