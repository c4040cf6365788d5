# Bounding the ledger

## The problem

The ledger kept every byte. We first counted what a year adds, at five faults an hour, since that decides what is worth deleting.

| Part | Each | A year |
|---|---|---|
| Bundles | About 0.3 MB an incident of the main job | 13 GB |
| An incident's five records, less its bundle, compressed | 1.0 KB, over three incidents of 3,072 light hosts | 45 MB |
| A checkpoint at every 10 s step | 9 bytes | 27 MiB |

So bundles are over 99% of it.

## Options

| Option | Result |
|---|---|
| Delete all before a snapshot | Not built. The snapshot becomes the only copy of the state, so every class of the fold becomes a format to read for ever, and snapshots must travel between coordinators. `report` needs every incident, so the snapshot would grow as the records do |
| Drop superseded checkpoints' records, and store gaps | Built earlier, and not kept. It changes the protocol, declares each folded class a second time, and saves the 27 MiB only |
| Keep bundles in a store of their own | Not built. It would need its own replication and repair, and a verdict could be decided without its evidence |
| Delete the bundle from an old record, and keep the record | Kept. The state stays a fold, a snapshot stays a cache, and no message changes |

## How a changed value keeps its place

Each slot's digest covers all values before it, so a peer could not have worked it out from a changed one. A *thinned* value
therefore ends with the digests before and after the original, and that one's size. The stamp counts only if its first digest is the
reader's own, so a fork still shows at every slot. The size keeps every member's volumes ending at the same slots. It is a further
key of the record's map, so any client decodes the record as before. Members thin when they like, and may have different limits.

A volume is replaced whole, by a rename, and only if its values still add up to its last digest. The API's process does that, so
no decision waits. It touches only volumes that the deciding process has finished with, and holds the directory open, so one that
was paused cannot write into a directory that has since been restored.

## Wrong guesses

- **No fold reads a bundle.** Two do. `report` costs a slow host from the times in its bundle, so those are kept. And an incident's
  start is dated from its bundle, which only picks the stored events that are shown with it. Without the bundle it falls back on
  the proof's window. A test holds all else in both folds equal, on fuzzed ledgers.
- **Only digests compare values.** So do the two searches for orphans. A member that had accepted the original, and later learned the
  thinned value, would have told the operator of a lost record after a `recover`.
- **A notice can go by the wall clock.** One step of it by a day ended the notice and aged every volume. Only running time counts now.

## Checks

`tests/ledger/test_thinning.py` has the random search with members that thin at any moment, an exhaustive world in which a lost disk
copies thinned values, a power loss and a full disk at each write, and real coordinators on empty, old and damaged disks.

## What is left

The records grow by under 0.1 GB a year, so the default of 10 GiB holds for a century, with eight or nine months of bundles at first. That is a
limit in practice and not in theory. The API's memory, and a replay on new code, still grow with the incidents.
