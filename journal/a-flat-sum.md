# A rank's cost is flat in the replicas

## The problem

With one rank in each replica, a step's CPU time rose from 31 ms at 8 replicas to 126 ms at 96. Each group was up to five full Gloo
meshes, and a ring cuts every sum and every report into as many messages as it has members. Forming could not be cancelled.

The least that a sum can do is to send and receive each gradient twice. Nothing else need grow, but for the depth of a tree.

## Options

| Option | Result |
|---|---|
| A ring of pairwise links | Not built. It has two links, but its messages still grow with the replicas |
| Gloo groups in two levels | Built earlier (bfe2d516). At 64 ranks it took 28 ms to form and 194 for 64 MiB, where trees took 6 and 73. It cannot be cancelled either |
| **Binary trees of plain TCP links** | Chosen. Four trees have their roots spread over the group, so each rank is a leaf in two. A fifth carries messages. No rank has more than 13 links |

One rank's CPU in ms, as the median of forked ranks on a loaded machine, one run (`python -m experiments.gloo_mesh.compare 8 64 192`):

| | Trees at 8, 64, 192 ranks | Gloo's meshes |
|---|---|---|
| Forming | 5.0, 4.0, 4.4 | 9.4, 28, 74 |
| A sum of 330 kB | 0.5, 0.7, 0.9 | 5.3, 12, 32 |
| A sum of 16 MiB | 20, 23, 22 | 21, 29, 52 |
| Every twin's report of 3 kB | 0.2, 0.4, 0.8 | 5.9, 14, 37 |
| Descriptors | 8, 9, 9 | 22, 134, 390 |

Real jobs with a tiny model and a sleep of 0.5 s, in three alternating runs on 32 idle cores (`benchmarks/replicas.py`):

| | Before, at 8 and 96 replicas | After |
|---|---|---|
| The median rank's CPU for a step, ms | 30 to 33; 126 to 129 | 22 to 23; 24 to 25 |
| The busiest rank's | 32 to 35; 135 to 141 | 23 to 24; 30 to 31 |
| A step, s | 0.54; 0.98 to 1.02 | 0.53; 0.57 |
| Most descriptors | 65; 261 | 54; 76 |

## Reports still reach every twin

We expected to have to merge reports on their way up, as bfe2d516 did, which meant screening only a sample of the twins. But the cost
was Gloo's messages, and not the bytes: 88 more twins add 2 ms. So every rank still holds every gradient against all the others. With 300
tensors a report is 3 kB, so 1,024 replicas would get 3 MB each step, and merging will then be needed. `Twins.combine` is there for it.
A replica's own state rides on its report too, and costs each rank the sum of all of them.

## Giving up

- **Connecting has a time-out of 5 s**, for copies of state too. Without one, a dropped SYN once held every survivor for 134 s. The
  driver then has all twins form again, on new ports. A parent that waits for its child needs none, since either of those ends the wait.
- **An abort does not shut a busy group's links.** The earlier version did, and ran messages on the training thread. But a twin that hears of
  a sit-out a moment later would log an error that names a sound host. So messages have a thread that can be left behind,
  and the links are shut once the next group has formed, or at once on a real failure, which is how distant twins learn of it.
- **A link that is reset between sound hosts** fails every twin, and the job stands until the coordinators give it a new view at
  the stall limit: 50 s, in 0.3.0 too. Nobody is blamed. Twins could form again by themselves, as they do when forming fails. That is not built.

Links are made anew for each group, since an aborted one holds half a chunk, and all of them cost 5 ms.

## From the earlier version

Its first trees took small sums in turn, to spread the load. A step that was summed again then met another order of additions, and a job that
had mended a NaN no longer ended with the bits of a sound one. The order now depends only on the members and the tensor's size.

Chunks of 256 KiB, 1 MiB and 4 MiB took 277, 236 and 213 ms of CPU for 256 MiB among three ranks. We took 1 MiB, since filling a deep
tree takes two chunks' time for each level. A tree also rounds less: a mean of 1,024 bfloat16 gradients was 0.31% off, and a ring's 8.4%.

NCCL stays one communicator over all twins, which forms through the trees. So a regroup over NCCL still pays for an abort and a new one.
