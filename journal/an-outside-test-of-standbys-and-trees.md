# An outside test of standbys, trees and adapters

Someone who wrote none of them tested them from their pages, on real processes and three or four
shared cores, while fixes were landing. Each rank recorded every step's batches, and a projection of
each gradient and weight. A separate script replayed those batches in plain PyTorch. The model had
tied, unused, sparse, empty and transposed parameters of odd sizes. Nothing ran on a GPU.

## Promises and runs

| Promise | Runs | Result |
|---|---|---|
| With a [standby](../docs/standby.md), each batch counts once, and only the step in flight is short | 6 jobs and 591 steps in float64, by `step.batch` and with global batches of 2 and 7, one with two ranks a replica. Kills, stops, a standby's death as it took over, more failures than standbys, full restarts, and reruns with 0, 1 and 2 standbys | No batch was skipped or repeated. The worst gap was 1.6e-12 of a tensor's norm. Other steps were short only with no standby left |
| A host that is frozen for 15 s is not restarted, and the screens are true | Two freezes of a whole host, and a 12 s cut | No plan. `status` and the metrics had the right standbys. `report` does not count the batch that the step in flight lacks |
| Data that is divided by replica is refused, and unseeded dropout convicts nobody | 2 scripts, and 70 steps | Held |
| The trees give DDP's mean | 5 replicas in float64, 9 in float32 and 6 in bf16; 109 steps. Kept references, gradients that were zeroed in place or carried over, and stops, kills and resets timed for a sum | The worst gaps were 1.8e-13, 2.2e-6 and 1.9e-2. Find 1 |
| The adapters train as DDP does | One layer of `all-MiniLM-L6-v2` in float64, beside torchrun, with accumulation, early stopping and the best checkpoint. Kills in a pass, an evaluation and a save | Weights, logs and metrics agreed to the checker's 1e-6. Lightning's also did through a standby, a full restart and a rerun on two replicas. Find 2 |
| A host that is 5% wrong spoils no step in its second try | As a joiner, in a full restart with and without a checkpoint, and in a new job | It spoiled none as a joiner. Finds 3 and 4 |
| The [five promises](../docs/promises.md) | The audit with seed 7019: `unchanged`, `defaults` and `plain`, with 100, 130 and 112 failures | No violation. All ran before find 4's fix, and only `plain` after find 3's |

## Finds

| | What happened | Outcome |
|---|---|---|
| 1 | One reset link, even a shadow's, stopped every replica for 50 s, in 5 of 5 tries | **Open**, as a known issue |
| 2 | With `ckpt_path="last"` from an epoch's end, every Lightning rank raised `IndexError`, and the job gave up | Fixed. It then ended as DDP's resume does |
| 3 | A wrong spare that got its place in a full restart only made the loop unverified. It spoiled 90 of 90 steps, and 30 of 30 beside a standby | Fixed. It then spoiled none, also with two replicas |
| 4 | After that fix, a host on probation still spoiled 80 of 80 steps if the restart found no checkpoint | Fixed. It then spoiled none, there or in a new job. A wrong host that was never named is still missed in a run's first step |

## Wrong guesses

- Two Lightning runs seemed to train wrongly after a full restart, by 3e-9 and by a halved rate. Both
  had resumed from Lightning's own checkpoint. DDP that was stopped at the same point gave the same
  numbers, so the reference was wrong.
- A `Trainer`'s rerun on two replicas took other steps than the first run. That had ended before step
  100, so there was no checkpoint of firstfault's, though `Trainer` had saved its own.
- The first try at find 3 killed all replicas at once. That restarts in place, and takes no spare.

## Not tried

NCCL, `Trainer`'s resume from firstfault's own checkpoint, a standby with pipeline stages or
BatchNorm, loops that are not manual, and five of the audit's eight clusters.
