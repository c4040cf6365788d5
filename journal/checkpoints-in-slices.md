# Checkpoints in slices

## The problem

The lowest replica looked through its whole state for NaNs, hashed it, copied it and wrote it, and every replica waited at the next sum: 0.8 to 1.3 s at 302 MB. At a loop's end they waited for the write too. At a restart each rank read its shard twice, once for its digest, so 192 replicas read each byte 384 times. No other program could use the files.

## The limit

One core, for one slice of 75 MB, which is a quarter of that state:

| Pass | ms |
|---|---|
| Copy it to memory that is kept | 14 |
| Look for values that are not finite | 12 |
| Hash it, its neighbour, and the file | 8 each |
| Write it to the page cache | 26 |
| The twins' digest of the whole state | 32 |

That is 108 ms with four replicas and one core each, and the last row does not fall with more. On a GPU the hashes run at 4 TB/s and the write has cores of its own. What is left is the slice over PCIe: 229 MB at 192 replicas, or 9 ms. That is counted, and was not measured.

## What we built

The shard's file keeps its name and is still written last, so the folder's rules and their model stand. It may now be an index of slices, with whatever only its writer holds.

| Question | Options | Choice |
|---|---|---|
| The files | An earlier, unreleased design wrote DCP's archives and metadata at each save: 1,644 lines, two private names of PyTorch's, and a second of imports | Bare bytes, cut by a rule that each twin works out. Export is a separate call to `dcp.save` |
| A twin whose update was wrong | Each hashes its whole state. Or the checkpoint waits for the next vote, and a fault in that step costs an interval | Each also hashes its neighbour's slice |
| Receipts | Messages give the writer a connection to every twin. Files need one more write and read for each slice | The hashes are in the slice's name, so one listing shows all. Two writers of one slice make the same name, so a zombie can do no harm |
| A twin dies in its slice | Each copies its neighbour's too, which doubles the memory and the stall | Ask on the vote for another save. At five faults an hour, a 10 s save meets one about once in 70 |
| A loop's end | Our first version saved it whole, to depend on no twin. At 44 GB a rank that outlasts a scheduler's grace | The writer stands still, so it takes each slice that has its own state's hash, and writes the others |
| Loading | No group has formed in `track` | A ring of plain connections. A rank reads for itself what does not come |

## What could have lost data

All four were found on paper, and each has a test.

- **The driver asks once for each step.** A twin that dies in its slice may be the very fault that needs a save before a full restart, at that same step. The survivor would have been taken to have tried already. So the driver forgets that it asked (`put_off`).
- **An index with no slices.** A paused writer could give its index a name in a folder that had been pruned meanwhile, which would count as complete. A folder is now renamed before it is deleted, and the writer looks for the slices after it has begun the index in it.
- **Slow storage.** If the writer gave up on one save as the next began, a disk slower than the interval would never give a checkpoint. It awaits two.
- **One hung mount among 192** would have held the job for ten minutes at the next save. A twin waits for its last slice for 10 s, and 50 s for each GB, and then asks for a whole save.

## Figures

`experiments/checkpoints/stall.py`: 302 MB, one core a rank, three alternating runs on an idle machine. Each figure is a run's median of six checkpoints.

| | Before | In slices |
|---|---|---|
| Stall with 4 replicas, s | 0.71, 0.64, 0.65 | 0.30, 0.45, 0.34 |
| The same with no pass to confirm the record, as beside a shadow | 0.37, 0.44, 0.31 | 0.09, 0.17, 0.11 |
| With 16, where single steps vary by 0.3 s | 0.33, 0.64, 0.45 | 0.07, 0.26, −0.11 |
| The writer's peak with 4 replicas, MiB. It is 850 to 910 before any checkpoint | 1,202, 1,218, 1,249 | 1,002, 1,018, 985 |
| With 16 | 1,204, 1,236, 1,205 | 934, 966, 1,012 |

So the save itself is at its limit, and **the target of 0.1 s is missed** wherever twins [repeat a batch](the-passes-of-the-checks.md) after it. With under five replicas that holds the step, for two passes and a second sum. The target for memory is missed too, since a rank is at 1.2 of DDP's peak without any checkpoint, and a slice adds to that.

Slices alone gave 0.51 s with three replicas on busy cores, and 0.32 s with no confirmation. Later changes, in one run each:

| Change | Gain |
|---|---|
| No whole digest in the step before, since slices that differ are never saved | 0.03 s |
| No snapshot for healing at the top of that step and the next | 0.02 s, by a profile |
| Copying, hashing and checking each 512 KB while it is in the cache | 34 to 27 ms for 75 MB, alone. Not taken, since it needs a second path beside the GPU's |
| `O_DIRECT` | 26 to 2 ms of CPU, alone. Not taken: it needs a fallback for some file systems, could not be tried from pinned memory, and a GPU's host has idle cores |

Loading was not timed, since it gains only on shared storage. A test counts the bytes that each rank reads.

## Starting from another program's folder

The keys are matched by name, and DCP reshards. Three things cannot be told from the folder, so each is asked for:

- **The batches used.** The earlier design took the step times this job's replicas, which repeats or skips data in silence if the other job had another number.
- **The place in the script.** At a phase's last step, nothing shows whether `scheduler.step()` after the loop had run.
- **Stages that name their layers alike.** `dcp.save` takes one rank's tensor for a key and drops the rest, with no error. An export compares digests over the replica first, and keeps what differs under `shard_N`.

An export first never replaced a folder, which needed no fence. An outside test showed the price: after a rollback, `step-13` kept the weights that had been given up, in silence. The next version swapped the folders, and a fault between its two renames lost both. Now each export has its own subfolder, and only `.metadata` is replaced, by the turns of `job.write`.

## Not built

The simulated rank still has its own store, with the same fence and file format but no lineages or slices. A save before a full restart is whole, since its twins are lost or are waiting in a sum.
