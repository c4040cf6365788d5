# A standby shares or shadows

## The problem

A lost replica left steps short, or under a global batch long, until its replacement had joined. A standby is one more ordinary replica, so the step protocol needs no change. What was open is what it computes while nobody is away. A prototype had shown that it must not idle: it went cold and unchecked, and a script's `loss.item()` failed on an empty share.

## The two designs

`experiments/standby/compare.py`: four replicas, passes that sleep for 1 s a step, four CPU cores. A rank is killed in step 5, and another is frozen for 15 s in step 22. A healthy step takes 1.02 to 1.05 s in every row. "Lost" is the run's time, less that of the batches which it trained. Three runs each.

| Loop | Standby | Kill's step, s | Freeze's step, s | Steps short, long | Lost, s |
|---|---|---|---|---|---|
| `step.batch` | None | 1.25, and twice under 1.2 | 1.7, 2.2, 2.1 | 26 to 28; 1 or 2 | 8.6, 8.8, 8.4 |
| `step.batch` | Shadows | 1.48, 1.31, 1.28 | 1.8, 2.2, 1.7 | 2; 2 or 3 | 2.5, 2.6, 1.9 |
| 16 batches | None | 1.59, 1.55, 1.55 | 1.6, 1.6, 1.5 | 0; 18 or 19 | 9.9, 9.8, 9.3 |
| 16 batches | Shares | 1.31, 1.37, 1.33 | 1.5, 1.3, 1.3 | 0; 2 or 3 | 1.6, 1.3, 1.5 |
| 16 batches | Shadows, and takes its part of a lost share | 1.38, 1.35, 1.31 | 1.3, 1.3, 1.4 | 0; 2 or 3 | 1.3, 1.4, 1.4 |
| 16 batches | Shadows, and takes no part | See below | 2.0, 1.9, 1.6 | 0; 1 or 2 | 1.6, 1.8, 1.1 |

The rows of the two shadows that are the default kill replica 0, and the rest replica 1. In the last row the shadow happened to follow the killed replica, and so covered for it at no cost. That flattered it, and we changed the victim. A first round ran eight jobs at once on the four cores. Two of its steps took 10 and 12 s, and the coordinator noted starved hosts, so it is left out: it lost 10.0, 3.7, 14.6, 10.7 and 18.4 s in rows 1 to 4 and 6.

In faults the two designs are level. They differ in health:

| | Sharing | Shadowing |
|---|---|---|
| The longest share, of `N` batches | `N / (dp + k)`, rounded up | `N / dp`, rounded up |
| Extra passes for the checks | 1.4% of the time | None |

We first made sharing the default, since it needs no roles. But a 193rd replica leaves the longest of 6,144 batches at 32. So all share only where that rounding falls, and otherwise the standby shadows. [The simulator's entry](a-standby-in-the-simulator.md) has that in GPU hours.

## Choices within shadowing

**A shadow keeps its gradient until the sum.** The prototype zeroed it, as a witness does. Then one seat and one standby had a step with no gradient at all. Now the members of each sum decide: a shadow counts if its principal is not among them. That is a pure function of the seats, the step and the group, so it needs no message.

**A joiner with no seat shadows its first step, even if a seat is vacant.** Two joiners and one vacancy would otherwise make a step too large.

**The driver is told the seats, and does not keep them.** It needs them only to pick the checkpoints' writer. Carrying them in claims and settlements would have changed the protocol for a value that every holder of the state already has.

**Homes are those of `dp` replicas**, so BatchNorm ends as under DDP without the standby. Such a model always has shadows.

**A shadow that is dealt just the share that it has computed must count.** Our first rule was that it counts once its share has changed. With one batch each, and its principal present only as a witness, the deal gave it its own batch, nothing changed, and twins would have dealt for ever. Reading found that, and the exhaustive model did not, since it has no witnesses.

## Which scripts are refused

| Evidence | Why, or why not |
|---|---|
| The script reads `job.replica` | Not enough. Logs, seeds and tests do |
| A stream or a loader in `own=` | Refused. Its place is one replica's |
| Calibration finds that replicas differ on one batch | Refused, before the first update. It catches every way of dividing data, with no list of them. Not after twins have matched in that loop, when the cause is likelier a host |
| The standby raises `IndexError` or the like before its first step, and has read `job.replica` | Refused. `DistributedSampler` does so, and the standby's host would have been named |
| Only a shadow differs, from the first step | Named, unless its gradient is zero. At first we refused this too, which let a broken spare stop the job |

## The search

`tests/rank/exhaustive.py` now drives the production dealing, which moved into a pure module for it. Two replicas, two steps and one change give 3,512 states with a shadow, and 4,253 with three batches. One step and two changes, with a shadow under a global batch, give 45,972. None trains a batch twice, or has a short or long step that lost nobody. Three planted bugs are caught. Jobs of up to six ranks get random schedules.

## Left

A shadow is in every sum, so its own faults cost the others what any replica's do. Frozen, it held one step for 1.8 s. At half speed it doubled five steps, until [a later change](a-slow-shadow.md). With a 5% error it held one step for 4.1 s, where the prototype took 13.4: [the passes of the checks](the-passes-of-the-checks.md) has why that cannot be zero.

## A gap of 1.6e-12

[An outside test](an-outside-test-of-standbys-and-trees.md) found that gap from plain PyTorch, against a target of 1e-12. It took the worst of every step's gradients and weights, each relative to its own norm, and its model had a parameter of one element. That gradient is a sum which can nearly cancel.

| Worst relative gap | Weights | Gradients | The lone element's gradient |
|---|---|---|---|
| Plain PyTorch against itself in another order, 12 runs (`experiments/standby/order_of_additions.py`) | 2.4e-16 | 7.7e-16 | 2.2e-12 |
| That test's own model and check, on two new runs with a standby and kills, 300 steps | 3.7e-15 | 4.8e-15 | 5.5e-14 |

So the order of additions alone gives such a gap, in just that place. The original runs were not kept, so it is not proven that theirs lay there too.

## A shadow in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### Checks

A shadow's gradient is compared with the seated replica's. With up to 240 seats for each shadow, that saves the extra passes of patrols and checkpoints. It needs both to draw the same random numbers, as they do under a global batch, or after `torch.manual_seed(step.batch)`. If they do not, nothing is compared, nobody is blamed, and patrols run as usual.

A difference holds one step for a test of three passes. A seated replica that loses it is treated as usual. A shadow that loses it holds no further step, and is named if it differs in its next six steps too. Where rounding could explain the difference, as on a GPU, the test takes five more passes.

### A slow shadow

A shadow takes part in each sum, so one that is slow or hangs holds up one step, by about 2 s. It then sits out, and is timed in *trials*: it copies the state, begins a step, and is dropped while the others compute. It stays once it keeps up, or a seat is vacant. Five slow trials name its host.
