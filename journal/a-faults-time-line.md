# A fault's time line

## The problem

On machines, at 24,576 ranks with a standby, a dead GPU, host or port cost the survivors a mean of 0.90 s and at most 3.5 s. With a global batch it cost 5.1 and 7.3 s. [Those runs](where-the-time-goes.md) could not tell the protocol's part from the simulator's lateness.

## The protocol's own floor

`benchmarks/lost_time.py` strikes at 19 moments of a 10 s step, in virtual time. A fault costs nothing until the last 0.94 s of the step plus its detection: the group forms in 0.7 s, and the sum takes 0.24. From there on each second counts. The later rejoin adds 0.12 s to each figure.

| Mean and worst, s | Sits out after | Lost | With a global batch |
|---|---|---|---|
| Dead GPU, before | 0.04, 0.05 | 0.06, 0.87 | 3.61, 4.42 |
| After | The same | The same | 3.56, 3.72 |
| Dead port, before | 0.78, 0.78 | 0.17, 1.60 | 3.72, 5.15 |
| After | 0.40, 0.40 | 0.11, 1.23 | 3.58, 4.08 |
| Dead host, before | 1.26, 1.50 | 0.25, 1.96 | 3.81, 5.51 |
| After | 0.89, 1.12 | 0.17, 1.58 | 3.62, 4.43 |
| Hang, before | 2.27, 2.74 | 0.40, 2.51 | 3.95, 6.06 |
| After | The same | The same | 3.78, 5.36 |

So the protocol already met the targets, and most of what machines showed is the delivery of views and the simulator. A round of one microbatch is 3.55 s here.

## What each change gains

| Change | By itself |
|---|---|
| Six handshakes in 0.375 s, not 0.75, in a job with a standby | 0.375 s for a dead host or port late in a step, and 0.07 s of the mean |
| A replica deals the lost share itself, at the regroup | 0.7 s of the worst case, since the round overlaps the forming. One vote and one exchange fewer, which virtual time hardly charges, and which took about 0.4 s on machines |
| A rank says how much longer its twins must compute | No host reports the wait for a lost share, where all that were dealt nothing did. No change in virtual time |
| A hang sits out at three times its need, if a standby is ready | Nothing here, where the floor of 1.8 s rules. With one move in a 10 s step, 10 s |

**Handshakes.** We first hurried them in every job. A 1.3 s flap then cost a replica two steps in place of one, since it was out before the vote. A standby makes that cheap, so only such jobs hurry.

**Dealing at the regroup.** Twins still compare shares before they sum, so a wrong guess costs only time. The hard part is that a replica's ranks must all do more or none, through any further regroup. They agree over their own tree, and any may decline, as one whose gradient is left out must. The exhaustive search catches a version in which each decides alone.

**The wait for a lost share.** We first meant to declare it, as a script does a long section. But an allowance adds to every limit, the verdict's too. It now counts as the *usual* length of that wait, which moves only the limits that follow from that.

**Hangs.** Twice the need dropped a sound replica within five steps of a job with uneven batches. A lower floor gains little: dropping late in a step costs a regroup of 0.94 s, so it pays only once the others have waited about that long, which is where 1.8 s already falls.

## What stands in the way

| What | Why it stays |
|---|---|
| The lost share's round, 3.4 s in the main job | A pipeline that is still filling could take one more microbatch for 0.2 s, in about the first 60% of a step. But Megatron's and PyTorch's schedules fix their number of microbatches as they begin. A loop with no pipeline has no such cost. So the simulator did not claim it, until [spare places](spare-places-in-a-pipeline.md) |
| Forming the group, 0.7 s | It is NCCL's. Forming one ahead would need to know who will fail |
| A dead host's first 0.5 s | Its heartbeat must be missed. Neighbours that pinged each other ten times a second would send five times the packets that heartbeats do |
| An admission's wait for the next vote | It costs the survivors nothing. A joiner needs the state as it is at a step's top |
| A decider that is behind | A dead host passes its queue twice. Letting witnesses go first gained nothing clear: 4.8 s against 5.2 in one setting, and 10.4 against 10.1 in another |

## From outside

The audit has two more clusters, whose script's gradient shows which batches a step held. With a global batch, 60 failures and 542 steps gave no violation. With a shadow, 120 failures and 788 steps kept every batch, but a host that froze as the job started was named together with its sound peer. That was a fault in the rules. After its mend, and with a stricter check for skipped batches, 123 failures and 935 steps gave no violation, though that race need not have come again.

One of 160 fuzz seeds named a sound joiner, as it does on the code before these changes. The fault was the simulator's: it spoiled a bad batch only in processes that were running when it was drawn, so a joiner that started just afterwards really did differ from its twins. That is mended in virtual time. A run of real processes still has that gap.
