# An outside test of slices, planned work and frameworks

Someone who wrote none of them tested them from their pages, on real processes and four cores that
ran up to three jobs at once, while fixes were landing. Nothing ran on a GPU.

## Method

The job tracked the list of every step's batches as part of its state. At each step every process
recorded that list, and the norm and one projection of each weight and buffer. A separate script
replayed each list in plain PyTorch in float64, abandoned histories too, and looked for batches that
were skipped or repeated. The model had tied, unused, empty and transposed parameters, and about
9 MB of state, so it was saved in slices.

A Python audit hook in the script killed or froze a rank, or raised `ENOSPC`, just before a chosen
`open`, `link`, `rename` or `remove` in the folder. So a fault hit the very operation, with no timing.

## Promises and runs

Each case ran once, unless a number is given. No replayed state was further than 2.3e-15 of its norm
from plain PyTorch's, and no batch was skipped or repeated.

| Promise | Runs | Result |
|---|---|---|
| A [checkpoint in slices](../docs/checkpoints.md) is whole or is not loaded | A slice's writer, the index's writer or all ranks killed in a save, at a stop and at a loop's end, also with two ranks a replica. Writers frozen for 8 to 10 s in a link or a pruning, with one checkpoint kept. A write that hung for 12 s. A full disk for one replica, and for all | Held. Find 1 |
| A damaged checkpoint is refused | A slice that was missing, torn, flipped in one bit or another step's, before a rerun; one missing before a full restart | Each was refused, with the file's name |
| A rerun may have other replicas, and 0.3.0's checkpoints load | 3, then 4, then 1 replica, with a writer killed in each stop. 0.3.0's checkpoint under a standby, and two full restarts | Held |
| With no coordinator, the latest checkpoints stay | 60 steps, then all ranks killed. Again with thinning's 15 minutes set to 1 s | Both loaded the latest. The second had kept 7 of 19. Find 6 |
| An export is the job's state, and `start_from` goes on from it | Through kills, full restarts and rollbacks, with other replicas | Finds 3 and 7 |
| [Planned work](../docs/planned-work.md) trains each batch once, and a rollback deletes nothing and is not undone | Three sites of seven rounds, each of two random commands at once and a killed coordinator, host or rank, or a frozen host. Rollbacks across phases and with streams, and just before a stop, a rerun or a crash of everything. Bad steps, sizes and hosts | Held. Finds 5 and 9 |
| A [standby](../docs/standby.md) and a [lost share](../docs/global-batches.md) change no result | BatchNorm, an automatic loop, and two pipeline stages. Hung shadows, reset links, and a second kill 0.1 s after a first fault. Parameters frozen, thawed, replaced and added in mid-run | Held. The pipeline's ranks compared only their final weights |
| `reduce_dtype` | bfloat16 with a standby, a kill and a full restart | Twins stayed equal, and 2.7e-3 from a plain bfloat16 loop. That does not show the sum to be finer |
| `Trainer` and Lightning train as under DDP | Small models in float64, beside torchrun: a full restart past a rotation, a rerun on three replicas from our checkpoint, and a resize, a rollback, a stop and a rerun in one job | Weights and best checkpoints agreed to the checker's 1e-6. Find 2 |
| Megatron-LM trains as under torchrun | 0.19.2's loop, with the tests' script and stand-in for a GPU, so not from its page alone. Twice: a resize, a stop and a rerun with a standby, once after a rollback | All 216 logged lines agreed to the checker's 2e-3 |
| Accelerate's example survives a kill | `distilgpt2` in float32 for 20 steps, beside one replica with no fault | 1.5e-6 apart |
| A [switch](../docs/attribution.md#switches) is named | Slurm's topology file, and one leaf's two hosts cut off for 32 s | Named after 7 s. No strike and no plan |
| The [five promises](../docs/promises.md) | The audit's `planned` cluster, seed 90417: 103 failures and 11,303 acknowledged events | One violation, which was find 8. With that check made stricter and find 9 fixed, the same seed had none in 101 failures, and all 9 backups were whole |

## Finds

Each fix was confirmed by the script that had shown the fault, unless the table says otherwise.

| | What happened | Outcome |
|---|---|---|
| 1 | A frozen writer woke after its checkpoint was pruned, and `status` said that checkpoints were failing | Fixed |
| 2 | After a full restart, Lightning's best checkpoint was one that it had deleted. It showed only when the repeated steps validated worse, which the script forced | Fixed |
| 3 | After a rollback, an export kept the abandoned weights, in silence | Fixed |
| 4 | With `--max-restarts 0`, a message ended in "allowed.max_full_restarts = 3" | Fixed |
| 5 | A job by `step.batch` that was resized to one replica and then restarted could never grow | Fixed |
| 6 | A full restart of 7 to 14 s gave "Goodput 100.00%" in three of four tries, twice with "0 ms lost". The lone coordinator had been down since step 15 | **Open.** A first fix mended the three ledgers that had shown it, and a fresh run then failed again. There no step had been timed, so the configured 2 s stood in for steps of 0.2 s (`test_untimed_costs.py`) |
| 7 | The fix of find 3 took two renames. A kill between them left no export, and an error there deleted both the old and the new | Fixed |
| 8 | The audit said that a backup lacked an event. It had never looked for that kind of line there | The check now reads those too, and excuses none. A second reader found it stricter |
| 9 | `backup` refused a coordinator for good once its ledger had been damaged and repaired. The audit had passed over six such refusals in nine tries | Fixed |

## Wrong guesses

- `Trainer` was expected to lose its best checkpoint when four later ones had replaced it since our
  own. It kept it. An earlier try proved nothing, since the best was at the very step that was loaded.
- The first try at find 2 passed. The repeated steps validated alike, and so wrote the later best again.
- One rerun of the audit never began, because its copy of the tree lacked `examples/`.
- The first run of 0.3.0 failed, because the script used a name that only 0.4.0 has.

## Seen, and left

- No twin stands in for a lead that dies in an export, and none says that it is missing. The manual
  now states that.
- `status` can give "checkpoint of step 35" and "Also kept steps 50; 45", since the ledger hears of
  checkpoints some seconds late.

## Not tried

GPUs and NCCL; NFS; a disk that is really full; a power loss; a network cut in mid-save; slices of
`DTensor`s or pipeline stages; `start_from` another program's folder; restoring a backup; a restart
after a parameter was added; Megatron-Core's `train`, experts and torchtitan; Kubernetes; and the
audit's other clusters.

Near the end, these ran again and held: the kills in a save, at a stop and at a loop's end, the frozen
writers, the exports and the audit. The third site of random commands ran then too. All else ran only
before the last fixes.
