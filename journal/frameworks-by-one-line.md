# Hugging Face and Lightning, by one line

## The problem

Hand ports of each took about 75 lines. They bypassed the framework's loader, and a replacement lost its epoch and its log. A backend that showed the whole job as one world kept the loaders, but had to guess an absent rank's values, and broke saves.

Both integrations now give each replica a world of one, and number the batches that DDP's ranks would read. They then train by [global batches](the-same-global-batch.md).

## The loop

A framework must be able to drop a step, and to jump to a later one. Neither has a hook for that.

| Option | Outcome |
|---|---|
| `Trainer`: give placeholder batches, and do the work in `training_step` | Reasoned only. A subclass's `training_step` would get the placeholders, and a jump needs an exception through private code anyway |
| `Trainer`: replace `_run_epoch` | Chosen. It repeats the order of about fifteen of its lines, so the version is pinned |
| Lightning: run all passes first, and replay their outputs | Reasoned only. Hooks would run after their passes, and an idle replica has no outputs |
| Lightning: jump by its own resume | Reasoned only. In the middle of an epoch it may validate again, or skip an epoch's opening hooks |
| Lightning: let it run its own batches, and add the rest before the optimizer's step | Chosen. A jump sets its counters from four numbers |

## Tokens

`Trainer` divides each loss by the tokens of the whole step, which it gathers before the passes. Reading all batches in every replica grows with the job. Dividing after the sum is wrong for a loss with a term that is not divided, such as a router's. So whoever trains a batch also counts the one in the same place of the next step, and the count rides on this step's sum. Only a run's first step counts them all.

## Deciding and saving with no collective

- **Evaluation.** Every replica does all of it. Dividing it needs a gather of predictions that survives a loss, which we have not built. Devices may round differently, so the first replica's metrics are linked into a file, and all take those.
- **Stopping.** A wish to stop can be one replica's alone. It rides on the next step's vote, and that step is not applied. An empty step would be cheaper, but would differ from its twins' in a patrol.
- **Folders.** `job.write` handles one file. That file now names a finished draft, and every replica moves the draft into place. `Trainer`'s own rotation is not used, since a suspended replica would delete by an old idea of the best checkpoint.
- **Lightning's `-v1`.** It asks the disk whether a name is taken. That depends on which replica is faster, and on steps that a restart has lost. The names are now tracked.
- **Times in state.** Logs and timers differ between twins. They are copied and saved, but not compared.

## What the comparisons with DDP found

| Found | Cause |
|---|---|
| Lightning's losses were off by 1e-4 after two steps | The gradient was too small by the number of accumulated batches. Adam and clipping hid nearly all of it |
| An epoch's row was missing from `metrics.csv` | The lead was killed in a save, before it logged. The lead now marks how far it has written, and the next one writes the rest |
| An epoch's mean loss was off by 2% after a pause | A returning replica's first passes are thrown away, and had shared their values |
| `train_loss` differed by 0.1% | Not ours. Under DDP, the steps after the last log count with rank 0's loss alone |
| After `evaluate()` before `train()`, DDP's gradient norm was 1.7 times ours | The two agreed once that call was taken out. We think that `Trainer` then leaves out its DDP wrapper, and did not trace it |

A tester's `BackboneFinetuning` was refused after a full restart. A replacement had come in the epoch that unfreezes the backbone, and had run that hook before its loop. It took those flags for the script's setup, and left them out of its checkpoints. Training is now one phase, so the setup ends at `track`.

## A healthy step

The target is 1.05 times the framework's own DDP, and it is missed. `python benchmarks/frameworks.py transformers` ran on a machine with a load of 70 on 32 cores:

| Run | Median step in each of three rounds |
|---|---|
| DDP | 1,047, 1,262 and 1,055 ms |
| firstfault | 1,406, 1,464 and 1,183 ms |

That is 1.33 times, with rounds of one kind 20% apart. A profile with batches a quarter as large, which inflates Python's part, gave 82 ms a step in `reduce` and 30 ms in `begin`. Sketches took 25 ms, and listing the parameters eleven times took 33 ms. The integration's own reading and counting took about 5 ms. The forward pass was also 17% slower, and we do not know whether that was the load.

Two commits then took turns on an otherwise idle virtual machine, with four pairs at once on eight cores each. Three ranks trained the small model on 2,048 tokens a step, with dropout. Each cell has two pairs, as firstfault's step over DDP's, in ms.

| Round | `Trainer`, `8f87a29f` | `Trainer`, `d939f595` | Lightning, `8f87a29f` | Lightning, `d939f595` |
|---|---|---|---|---|
| 1 | 1539/1435, 1559/1463 | 1056/1443, 1028/1398 | 1489/1508, 1531/1486 | 1007/1416, 1137/1450 |
| 2 | 1040/939, 1019/987 | 1149/1010, 1251/1003 | 1017/939, 1037/950 | 1204/1035, 1168/1020 |
| 3 | 1283/1113, 1301/1147 | 1419/1331, 1442/1451 | 1294/1203, 1247/1176 | 1341/1420, 1377/1357 |
| Median ratio | 1.09 | 1.03 | 1.07 | 0.98 |

The later commit's ratios spread past the earlier one's on both sides, so no gain is shown. Pairs that ran at once moved together, which suggests that the machine's speed drifted between one run and the next. Running DDP and firstfault at the same moment would cancel that.

### On an idle machine

`205014b4` and the release `2e3414c` then took turns, by [the manual's method](../docs/performance.md#a-healthy-step). The benchmark now compares the two runs' weights, so it has no dropout. Each cell has three rounds of firstfault's median step over DDP's, in ms.

| | 82 million parameters | 3.7 million |
|---|---|---|
| `Trainer` | 3621/3629, 3746/3177, 3718/3186 | 739/695, 615/565, 665/437 |
| Lightning | 3811/3373, 3824/3403, 3845/3231 | 674/711, 591/653, 647/468 |
| Megatron-Core | Cut off by the round's time limit; 3985/3560, 4120/3497 | 723/690, 557/566, 704/477 |
| A plain loop | 4265/3694, 3695/3122, 3747/3195 | 793/653, 488/424, 542/428 |
| A plain loop at `2e3414c` | 4222/3168, 3027/3085, 3136/2997 | 631/618, 463/429, 421/401 |

In the first round, the virtual machine's CPUs waited 115 s for their host's, against 16 and 9 s in the others. In those others, every large run cost 0.42 to 0.62 s a step more than DDP, whatever the framework, and the release cost at most 0.14 s. So we were wrong to put the earlier ratios of 1.14 to 1.25 down to noise. The cost is new since the release, and is not in the integrations.

We profiled one rank's CPU time over four steps of the large plain loop. That had three ranks of one thread each, on three cores of a busy machine, and ran once for each commit.

| CPU time, ms a step | `2e3414c` | `205014b4` |
|---|---|---|
| `reduce` | 57 | 166, of which 83 are the sketches of the gradient and its mean |
| Hooks in the backward pass | 148 | 124 |
| The other threads, which mostly sum | About 430 | About 400 |
| The search for untracked averages, in one step of the four | None | 276 in that step |

That explains about 0.1 s of the 0.55 s, and **the rest is not explained**. The profile cannot see waits, or what several threads in a rank cost. Two guesses are left to time on an idle machine:

- Sketches run PyTorch's operators on up to eight new threads, twice a step, and each may start its own team of OpenMP threads. That would be 192 threads on these 32 cores. It cannot be the small model's cost, whose ranks have one thread. On three busy cores, with three OpenMP threads, both sketches took 0.12 s at best with eight threads or with one, which does not support this guess.
- The tied embedding is 154 MB of the 328 MB, and its gradient comes last, so nothing hides its sum. The trees may take longer over it than Gloo did.
