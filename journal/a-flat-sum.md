# A rank's cost is flat in the replicas

## The problem

A profile with one rank in each replica showed a step's CPU time rising from 45 ms at 8 replicas to 186 ms at 192, and a regroup's from 15 to 970 ms. There were four causes:

- Each group was up to five full Gloo meshes, of 983 descriptors at 192 replicas. Forming could not be cancelled, so abandoned regroups piled up.
- A ring cuts each bucket into as many messages as it has members.
- Every rank decoded every twin's report.
- Every rank received every twin's whole own state.

The least that a sum can do is to send and receive each gradient twice. Nothing else need grow, but for the depth of a tree.

## The sum

| Option | Result |
|---|---|
| A ring of pairwise links | Not built. It has two links, but its messages still grow with the replicas |
| Gloo groups in two levels | Built, in `experiments/two_levels/`. Its links grow with the square root, it needs a third kind of group for a ragged last row, and it still cannot be cancelled |
| **Binary trees of plain TCP links** | Chosen. Four trees have their roots spread over the group, so each rank is a leaf in two. A fifth carries messages. No rank has more than 13 links, and closing the sockets ends any wait |

`python -m experiments.two_levels.compare 8 64` gave these medians of three alternating runs on a busy machine. Times are one rank's CPU in ms. The grid's code is plain, with a copy and an allocation for each bucket that could be saved.

| | Trees, 8 and 64 ranks | Two levels | One mesh |
|---|---|---|---|
| Forming | 5.5, 5.8 | 16, 28 | 11, 38 |
| A sum of 330 kB | 1.7, 1.5 | 7.3, 9.3 | 5.8, 23 |
| A sum of 64 MiB | 72, 73 | 203, 194 | 96, 147 |
| Descriptors | 11, 13 | 48, 88 | 44, 268 |

With three ranks the trees gain nothing: 512 MiB took 479 ms against the mesh's 494.

We meant to keep links from group to group, so that a drop would change only its neighbours. But an aborted link holds half a chunk, and making all of them anew costs a few milliseconds.

Our first trees took small sums in turn, to spread the load. A step that was held and summed again then met another tree, and so another order of additions, and a job that had mended a NaN no longer ended with the bits of a sound one. The order now depends only on the members and the tensor's size.

Chunks of 256 KiB, 1 MiB and 4 MiB took 277, 236 and 213 ms of CPU for 256 MiB among three ranks, and 293, 271 and 267 ms among eight. We took 1 MiB, since filling a deep tree takes two chunks' time for each level.

NCCL stays one communicator over all twins, which forms through the trees. It builds rings and trees itself, so its connections do not grow. Pairwise communicators would have to be driven by other threads than the script's, and kernels that ranks launch in different orders can deadlock. So a regroup over NCCL still pays for an abort and a new communicator. None of this has run on a GPU.

## Reports

Twins merge their reports on the way up the tree, and all get the root's. The report of 1,024 twins is under ten bytes longer than that of eight. It does not ride on the vote, for two reasons: it says which buckets are still to be summed, and the vote's tree joins whole replicas, whose shards have different reports. So the driver and its model did not change.

Dealing batches had a pass over the members that was quadratic. It took 5.8 ms a step at 1,024 replicas, and now takes 0.5 ms. About 3 µs for each replica remain in a step, mostly to build `step.batches`.

## Own state

The plan was to send it to a few twins and the checkpoint's writer. We did not build that. If a replica and its few holders die together, as neighbours in a rack do, its place in the data is lost while the job trains on, and only a full restart could mend that. A replica that sits out could also no longer save the job's checkpoint by itself.

So every twin still holds it, but receives a zstd patch against a base that it has. A twin keeps the patch unapplied, which costs 0.4 µs for each replica. A state of 1 MB with eight changed items gave a patch of 1 kB. With zstd's own table size for that level, or with long-distance matching, the patch was as large as the state. A state that changes wholly in every step still costs each rank the sum of all of them.

## The whole

`benchmarks/replicas.py` ran 192 real ranks on 32 idle cores, on the code before and after, three times each in turn. The later code also gathers only a sample of the twins' measures and hides a joiner's copy, and those gains were not timed apart.

| | Before, one kill in each run | After, three kills in each |
|---|---|---|
| A step with a 2 s sleep | 3.29, 3.36, 3.30 s | 2.11, 2.11, 2.11 s |
| One rank's CPU for it | 217, 230, 214 ms | 33, 34, 35 ms |
| Lost to a kill and its rejoin | 9.8, 4.9, 6.5 s | 0.14, 0.22, 0.16 s |
| One rank's CPU for those | 1,253, 1,037, 1,097 ms | 21, 61, 26 ms |
| Descriptors | 457 | 80 |

With 8 replicas, a kill's CPU time was lost in the noise of the steps around it. Our time limits were too short for torchft and DDP at 192, so they were [timed later](../docs/performance.md#many-real-replicas). In a profile, about 19 ms of each step went to four threads that were busy at a steady rate, which we take to be the idle Gloo groups of the replica's own world. The first run with more than eight replicas crashed, since a rank outside the sample looked for its own measures there. No test had that many.

## Sums of 16-bit gradients

These are relative errors of the mean of random bfloat16 gradients with a common part, added on a CPU in each order.

| Replicas | 8 | 32 | 192 | 1,024 |
|---|---|---|---|---|
| A ring | 0.35% | 0.59% | 1.35% | 8.4% |
| A binary tree | 0.30% | 0.32% | 0.32% | 0.31% |
| In float32, rounded once | 0.17% | 0.17% | 0.17% | 0.17% |

`sum_dtype` is off because it doubles the traffic and the buckets, and DDP has the same error. It matters only over NCCL.
