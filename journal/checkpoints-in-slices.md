# Checkpoints in slices, which DCP opens

## The problem

The lowest replica checked its whole state for NaNs, copied it into new host memory, and wrote it. Every replica waited for
the first two at the next sum. At a restart, each rank read its shard once to hash it and once to load it, so 192 replicas
read each byte 384 times. And no other program, nor another sharding, could use the files.

## The format

1. **Call `dcp.save`.** It plans by collectives over all writers, so a writer that dies hangs the rest, and replicas have no
   common world. It has no digests, and it flattens the state: integer keys become strings, and empty dicts vanish.
2. **Export to DCP beside our own format.** That writes everything twice.
3. **Write DCP's files ourselves, under an index of our own.** We built this. A chunk is an archive of `torch.save`, and
   `.metadata` is made of DCP's own classes, from the indices. The index is still called `shard-N` and is still written last, so
   the rules of the folder, and their model, stand as they were. It costs two private names of PyTorch's: `_StorageInfo`, which
   every stored `.metadata` names anyway, and the function that gives a DTensor's offsets.

Our own restart reads a chunk's bytes straight into the script's tensor, at the offset that the archive's directory gives.
Another sharding and a foreign folder go through `dcp.load`.

## Who writes

The driver still asks only the lowest replica. The others know the members of the last step, and write their slices unasked.
Receipts are files. As messages they would have given the first writer a connection to every twin.

Twins compare digests in the step before a save, but that is before the update. Three ways to keep a replica that has gone
wrong since out of the checkpoint:

- Each writer hashes its whole state. At 7 GB/s that is more than all the rest of the stall, and does not fall with the replicas.
- The checkpoint counts only after the next vote has compared digests. Then a failure in that step costs a whole interval.
- **Each writer also hashes its neighbour's slice.** Every saved byte was then the same in two replicas, at a flat cost. An odd
  replica's error elsewhere is in no slice of its own, and does no harm. We built this one.

We did not copy the slice beside the next passes, as a donor does, though that would stall nothing. A script that swaps in
averaged weights to evaluate does so at just the steps that are saved, and a donor has a digest to fall back on.

A redo is asked for by a flag on the vote. Our first thought was that any rank which sees a writer leave should ask. But that
writer may have finished its slice, and the redo would then have made training wait for a sound save that was still under way.

An independent model tester found two things that we had missed. A shard used to be one file, so a writer that woke in a
pruned folder left a whole one. Now it left an index with no slices, which counted as complete. A folder is therefore renamed
away before it is deleted, and a writer looks for its slices after it has begun the index. And `torch.save` turns a full
disk into a `RuntimeError`, which killed sound ranks. It no longer sees the file's errors.

## What each change gains

This is the first writer's CPU time, as the median of five, with 403 MB of state in 256 tensors. The machine was busy.

| Stall | ms |
|---|---|
| Before: 5 to check that the state is plain, 35 for NaNs, 281 to copy | 321 |
| The look for NaNs moved to the writing thread | 278 |
| The buffer used again, since most of a copy was page faults | 72 |
| Slices, with 3 replicas | 43 |
| With 8 | 22 |
| With 192 | 14 |

A bare copy of a third takes 14 ms, so with 3 replicas the stall is three copies of the slice: one of them is the neighbour's
hash, and 10 ms go to walking the state. On a GPU the hash should be small beside the copy, but that was not measured.

A real job of three replicas on three busy cores stalled 150 ms at that top, and not 43. We take the rest to be the writing
threads, which have no cores of their own there, but did not profile it. In three earlier pairs of runs, at a load of up to 135,
the whole stall was 315, 763 and 634 ms, against 918, 688 and 664 before.

## Loading

`track` gives real state before any group has formed, so the twins' collectives were of no use. Slices go round a ring of
plain connections. A rank that has waited in vain reads the storage, and feeds those after it.

Damage shows only when a chunk is read, and by then the script has been told its step. To choose beforehand, all ranks would
have to read the checkpoint once more, and agree with no group. So the finder marks it and asks for a restart. Damage then
costs a second start, and a sound load costs nothing more.

A foreign folder says its step, but not its place in the script. We first took a step at a phase's end to be before the lines
after that loop, as our own checkpoints are. A trial's script had saved after its `scheduler.step()`, and went on at 0.7 of its
rate with no sign. That case is now refused until the script says which phase is next.

## The mean gradient stays

It is there so that [the update can be checked exactly](a-witness-for-the-update.md). We tried whether comparing updates with
noise allowed would do, on a transformer layer under AdamW after 30 steps. These are the largest relative distances between
two updates of one tensor:

| Between | Distance |
|---|---|
| Two roundings of one batch in 16 bits | 0.0009 |
| A rate that is 1% off | 0.01 |
| A clipping limit that scales the gradient by 0.9, or by 0.5 | 0.04, 0.21 |
| Two draws of dropout on one batch | 0.40 |

So we were wrong to blame rounding: a sketch would do if every replica repeated its batch and its draws. But a restarted
replica draws anew, and a sound script with dropout is further off than any of the errors. Keeping every replica's items
and random state can cost more than the mean. The mean is now written in slices, each writer hashes only its share of the
tensors, and only the checkpoints that a restart may load keep one. It still adds to the bytes that are written.

## While no coordinator is reached

Any unrecorded checkpoint may be the one that the ledger holds. Ranks could stop telling of new ones, and prune those freely.
But if only the pruner's host is cut off, the ledger would then fall behind for good. So the middle is thinned instead, and a
plan that names one of those finds it missing, and takes the path for damage. That needs both kinds of outage in a row.
