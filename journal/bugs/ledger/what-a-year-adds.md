# What a year of the main job adds, and why nothing is trimmed

**Found by.** The project's own list of known bugs (K81, with its relatives K82 and K84).

**The ledger.** We gave a real coordinator a year in which every 10 s step made a checkpoint, which is the most that the job
can record. [The figures](../../../docs/performance.md#the-ledger) show nothing that would end it. The worst is the first start on new
code, which replays every record, so an upgrade that stops all coordinators is an outage of that length. Incidents were
measured apart, on 80 hosts. At full size a bundle is about 0.3 MB, so 5,000 incidents with up to three bundles each come to
under 5 GB. That is an estimate. A start checks such volumes at 0.7 s of CPU for each GB, in 54 MiB of memory (one run on 1 GB, from
memory), so it takes a few seconds and the disk's time to read them. Old bundles are [now deleted](../../bounding-the-ledger.md) past a limit, and the records stay.

**Checkpoints with no coordinator.** A writer that is cut off cannot tell an outage from its own replacement. In the second case
the ledger may have recorded any checkpoint after the last that it heard of, and a restart may be loading that one. Pruning by
count [has lost data](../../checkpoint-authority.md) that way. A full folder fails saves and no step, and pruning resumes with the
coordinators.

**A rank's log.** Without holes, only truncation frees a file that is being appended to, and that can take a line which was
written meanwhile. A full disk fails no print, so this does not end the job either.

**Test.** `tests/ledger/test_growth.py` has an expected failure for each.

## Attempts

None of these was kept.

| What we ran | Result |
|---|---|
| Delete each volume once both snapshots cover it, and start from the last volume | With 12,000 records on three real coordinators, one with an empty disk never caught up (`test_a_long_ledger_is_trimmed_*`). Snapshots would have to travel between coordinators and outlast a change of code |
| Prune by count with no coordinator, sparing the last checkpoint that the writer knows to be recorded | The expected failure passes, and three tests of `tests/rank/test_folder.py` fail. In one, a restart cannot load what its plan names, since a replaced writer has deleted it. In another it loads the wrong step |
| Drain a log, check that it has not grown, and truncate it (a model of the follower, beside a real writer) | No line of 800 was lost at 100 a second. At 10,000 a second, 279 of 80,000 were, in 1,830 truncations |
