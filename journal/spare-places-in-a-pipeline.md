# Spare places in a pipeline

## The problem

Under a global batch, one fault cost the survivors 4 to 8 s on machines, against a limit of 0.33 s. The lost share is 32 microbatches, so 32 replicas take one each, which is 0.21 s of work. But they took it in a round of its own, through 16 drained stages, which is 3.3 s. [The fault's time line](a-faults-time-line.md) had left that, since Megatron's and PyTorch's schedules fix their number of microbatches as they begin.

## The options

`experiments/lost_share/schedules.py` plays the main job's passes, with news of the loss at 200 moments of a step. The last column is for five faults an hour.

| Way | Lost: mean, worst, s | A calm step's cost, ms | Both, s an hour |
|---|---|---|---|
| A second round | 3.33, 3.54 | 0 | 16.6 |
| One standby that idles, and begins at the news | 2.77, 3.54 | 0 | 13.9 |
| Four such standbys | 1.12, 3.54 | 0 | 5.6 |
| Two rounds in every step | 1.31, 3.32 | 3,115 | 1,128 |
| **One spare place** | 1.25, 3.54 | 1.6 | 6.8 |
| Four places, of which the next free one is filled | 1.09, 3.54 | 6.2 | 7.7 |
| Sixteen, which reach through the drain | 0.80, 3.54 | 25 | 13.0 |

A *spare place* is one more microbatch that the schedule is told of. If nobody is lost, it passes zeros through the stages and touches no weight. The first stage comes to it after 6.65 s, and until then the replica can choose to fill it.

- **Idle standbys** look best, and would suit any schedule. But a shadow's checks save 50 s an hour, and an idle replica goes cold. A shadow cannot begin at the news, since its own pipeline is full. Dealing it a part even did harm: it drops its gradient, so it alone needed a whole round. It now gets none if the others' places hold the share. At first that held for late news too, which made the worst case of eight replicas 4.6 s in place of 3.7.
- **More places** lower the mean and not the worst, and cost the calm steps more than they save. The 1.6 ms is an estimate, of one transfer between stages. No GPU has timed it.
- **A place before the last microbatch** would keep Megatron's overlapped sum as it is. By our count it delays that microbatch by a whole turn, 0.21 s, in every step.
- **Our own schedule** could take a microbatch at any moment at no cost, for 0.80 s. It would have to follow Megatron's timers, recomputation and deferred gradients through each release.

Only the chosen way and the second round were built on PyTorch. The rest are rows of the model.

## Which schedules gain

| Schedule | |
|---|---|
| Megatron's pipeline, not interleaved | Gains, if two places hold a replica's part of one lost share. At 32 microbatches that takes 17 replicas, and one place takes 33 |
| The same with `overlap_grad_reduce`, and several data- or context-parallel ranks in a replica | No. That sum overlaps the last place's backward pass, and an empty one would expose it in every step |
| The same with offloaded activations, or its own shapes or communicator | No |
| Megatron's interleaved pipeline | No. It takes only whole groups of microbatches, each at least as long as the pipeline is deep |
| `step.work`, and so PyTorch's pipelines, and any loop with no pipeline | Nothing to gain. Each batch drains its pipeline anyway, so a second round costs only its batches |
| A script's own schedule under `step.rounds` | No. The calls are the adapter's, and not public |
| torchtitan's adapter | It has no global batch |

The simulated rank stands for the first row, so its figures hold for no other. It takes the first stage's moment for every stage, and pays for empty places.

## All of a replica's ranks, or none

If one stage filled the place and the next did not, the gradient would be wrong. Ranks come to the place up to a second apart, and cannot be interrupted.

| Option | Why, or why not |
|---|---|
| The first rank tells the rest in every step | Half as many messages again as the vote, and a wait in each calm step |
| Each rank promises in its claim | No further message. But it would wait at the place for the whole job's regroup, which a second dead host holds up. It would then look stuck beside its twins |
| **After the regroup, the replica agrees over its own tree** | Chosen. A rank that has yet to come there promises to wait, and any other declines at once. A calm step sends nothing |

Twins still compare their shares before they sum, so the agreement cannot train a batch twice.

We first thought that a wrong guess costs little. But two guesses from different views overlap, and a replica whose share overlaps begins it again. Filling brought that closer, since guesses now came at two moments of a step. So a step is guessed at in one view only, which the claims tell. With faults within 5 s among 25 replicas, over 12 seeds each, four steps took this long:

| Mean, worst, s | Before | Places alone | And one guess |
|---|---|---|---|
| Two faults | 43.9, 45.7 | 43.7, 45.7 | 43.9, 45.7 |
| Two, with uneven batches | 48.5, 49.7 | 48.2, 50.5 | 48.2, 49.7 |
| Six | 51.1, 54.9 | 51.7, 54.9 | 51.2, 54.9 |
| Six, uneven | 55.5, 61.1 | 55.8, 60.6 | 55.0, 60.6 |

With no fault they take 40.0 s, or 44.6 s if uneven. So a burst gains nothing from the places, and loses nothing. Its later losses are dealt together, once all that are left have come to the sum.

## What it gains

| Lost, s | Before | Now |
|---|---|---|
| `benchmarks/lost_time.py --deep`, in virtual time: a dead GPU, mean and worst | 3.33, 3.49 | 1.36, 3.48 |
| A dead port | 3.35, 3.85 | 1.38, 3.84 |
| A dead host | 3.39, 4.18 | 1.58, 4.17 |
| The same pipelines on real processes, one run each: a GPU, a port and a host in a step's first half | 3.4, 3.3, 3.1 | 0.26, 0.22, 0.22 |
| There, a GPU after 8.5 s | 3.3 | 3.3 |
| `experiments/lost_share/megatron.py`: real Megatron-Core on the CPU, four stages, passes that sleep. The limit is 0.6 | 1.82 | 0.78 |

These leave out the rejoin. Megatron's calm step took 2.264 s before and 2.279 s with two empty places, in one run each on a busy machine. Its weights ended within 2e-5 of Megatron's own under torchrun, in float32. With dropout, they were within 6e-8 of a run that had one replica and no fault.

## On machines

Each is one fault, in the steps with a new view, and so with its rejoin.

| Lost, s | 24,576 ranks | 131,072 ranks |
|---|---|---|
| Before: a dead GPU or host | 4.0 to 5.2 | 4.8, 5.2 |
| A dead GPU, 3 to 4 s into the step | 0.60 | 0.90 |
| A dead host, about 5 s into it, whose news just missed the place | 3.64 | 3.95 |

At 131,072 ranks the joiner's step had taken 1.5 s longer than a calm one. A profile showed that a fifth of a pack's samples went on listing a new group's ranks and choosing a twin to ask, both of which grew with the replicas. Neither does now, and the step takes 0.5 s longer. The control plane changed between those runs too, so that gain is not this change's alone.

Goodput also rose by half a point for no change in the product: [the simulator's charge for the checks](what-a-simulated-rank-pays.md) was out of date.

## What stands in the way

| What | The measurement |
|---|---|
| News in the last third of a step | It costs 3.3 s in every row above. The worst adds a dead host's 0.9 s of detection |
| The news itself | The agreement follows the job's claims, and so the last host's view, though not the new group. On machines a dead host's view had reached 90% of the hosts after 1.3 to 1.4 s. Each second moves a tenth of the faults past the place, which adds 0.31 s to the mean. Agreeing on the view alone might save 0.2 to 0.5 s of that wait. It was not built: only the claims show that no replica has guessed in an earlier view, and that all of a replica's ranks are in one step |
| The joiner's step, on machines | It takes 0.3 s longer than a calm one, or 0.5 s at 131,072 ranks, where virtual time gives 0.12. We take the rest for the simulator's: packed ranks are already 0.4 to 0.9 s late at a step's end, and the new group and the comparing of shares add bursts. That is not proved |
| A real joiner's weights | An estimated 0.96 s, for which the others wait, and which lost time leaves out. A joiner with an empty first share would hide it, but its first step is also its test |
| Forty faults at once | The 40 shares are 8 more microbatches each, which no place holds. That round takes 4.8 s, against a limit of 1.7 |

Leaving out the comparing of shares after an admission would save two bursts, and about 30 ms on real hosts. It is the check that a step has each batch once, so it stays.
