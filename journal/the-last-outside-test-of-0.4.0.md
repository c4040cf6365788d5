# The last outside test of 0.4.0

A tester who wrote none of the code used it from its pages, on real processes. It had four or five
cores of a busy machine. Nothing ran on a GPU.

## Method

Public models were fine-tuned in float32 with no dropout, once under torchrun and once through
faults, on two replicas and a standby. Weights, logs, metrics and best checkpoints were compared.
The models were cut to one or two layers, and Megatron's to 2,048 words.

The other jobs had a global batch, in float64. Every process recorded each step's batches and a
projection of each weight, and a separate script replayed them in plain PyTorch. A site had three
coordinators with TLS, and a network namespace for each host. A client posted events throughout, and
every acknowledged one was then looked for on each coordinator. An audit hook held a rank at a chosen
file operation, so that a fault fell within a save.

## Promises and runs

Each case ran once on each commit that is named. Leaving out the scripts that were wrong on purpose,
no replayed projection was over 4e-14 from plain PyTorch's, and no batch was skipped or repeated.

| Promise | Runs | Commits | Result |
|---|---|---|---|
| [`Trainer`](../docs/transformers.md) trains as under DDP | `t5-small` with `Seq2SeqTrainer`, generation and Adafactor. `distilgpt2` with LoRA, a plateau schedule and two evaluation sets. Both had accumulation and callbacks, and went through kills, a freeze, a full restart and a stop with a rerun | `8fca5fae`; LoRA also `dc887056`, with no freeze | Weights within 1.5e-6. Logs and metrics within 2e-4, but for `train_loss` (see below) |
| So does [Lightning](../docs/lightning.md) | `all-MiniLM-L6-v2` with `WeightAveraging`, through the same faults. With `BackboneFinetuning`, a kill just before and just after the thaw. Three `ModelCheckpoint`s through two full restarts | `8fca5fae`; the savers `0dc78ad2` | Weights within 1.2e-7, and the same files |
| So does [Megatron-Core's `train`](../docs/megatron.md) | `distilgpt2` in two stages, with the distributed optimizer and evaluation, through the same faults. It needed the tests' stand-in for a GPU, and their script as a guide, so it was not from the page alone | `8fca5fae` | Weights within 2.4e-7. Losses, norms and rates within 2e-4 |
| [Planned work](../docs/planned-work.md) never stops the job | One job with a standby: `evict`, `backup`, `resize` up and down, and `rollback`, with a host switched off in each, and a coordinator once | `8fca5fae`, `dc887056` | No full restart but the rollback's |
| A rollback loads the step that it accepted | Five in one job that saved every step and kept two, three with a host switched off just after | `dc887056` | Held. A step that had just been pruned was refused |
| A backup can be [restored](../docs/runbook.md#restore-from-a-backup) | Taken under load. Put back at a minority, one coordinator after another. Then all disks lost, one backup, `recover` and `start` | `8fca5fae`, `be87629f` | No event from before the backup was lost. The job resumed at step 130, though the backup knew of an earlier one only |
| A [checkpoint](../docs/checkpoints.md) is whole or is not loaded | Network cuts in a save: a short one; of a writer that woke after its replacement and a full restart; of all hosts, which then died; and in a stop | `8fca5fae`, `be87629f` | Held |
| Slices load on any number of replicas, and `start_from` takes another program's folder | FSDP2, tensor parallelism, two stages, and stages with FSDP2. Each began from plain `dcp.save`, and ran on 2, 3, 2 and 1 replicas, with a writer killed | `8fca5fae`; the last, and FSDP2 on PyTorch 2.11, `0dc78ad2` | Held. Find 2 |
| Pruning follows the writer | Replica 0 as a shadow, after a kill and after an eviction; then a rollback | `be87629f` | Held |
| A sound script passes its [rehearsal](../docs/run.md#rehearse-a-script) | Five, on 6 to 8 hosts, one with a standby and one with two stages | `be87629f` | All passed, and wrote no real file in the job's folder |
| The [five promises](../docs/promises.md) | The audit, seed 1633695: `global-batch`, `one-spare` and `planned`, with 100, 81 and 80 failures, and 21,356 acknowledged events | `be87629f` | One violation, in `planned`. Find 1 |

## Finds

| | What happened | Outcome |
|---|---|---|
| 1 | A post of events got status 500, 0.4 s after its coordinator started. Nothing was lost | **Open** at `be87629f`. 0.3.0 has the same line |
| 2 | An export of two stages, given to a job of one, was refused with "'NoneType' object is not iterable" | Fixed in `14955f4c`. The same script then got the cause and the remedy |

In find 1, two posts came 10 ms apart, and `_default()` in `classify.py` takes no lock. So two threads
can build a `Classifier` at once, and both then read one function's `__annotations__` for the first
time. Forcing a collection there, with the second thread run inside it, gives the audit's very
error: "unhashable type: 'Pattern'". Classifying one line beforehand prevents it. CPython 3.11 seems
to read a tuple that the other thread has freed, so a crash may be possible too. None was seen.

### Rollouts

[`rollout`](rolling-out.md) was tried on its branch, and was not released. It held through hosts that
died in a trial and after it, a coordinator's crash, a resize, a rollback and a stop. It sent back
scripts with another folder, global batch or schedule. These did not hold:

| What happened | Outcome on the branch |
|---|---|
| A script that made a wrong update passed its trial once its twins had died. The job saved three checkpoints of wrong weights | Mended. Four such runs then ended equal to plain PyTorch, three of them by a full restart |
| A paused rollout reached its change of the loss, and trained on both losses under "Nothing needs you now". The next patrol named a sound host | Changed, and not run again |
| The new script's total of steps was ignored in silence, even after a full restart | Only documented |
| `job.stop()` in a script on trial ended the whole job | Left |
| A script that was wrong in one batch of 20 passed every trial | Left, since a trial only samples |

## Wrong guesses

- Two finds were reported and then withdrawn: a `shared outage` note for a lone dead host, and two
  coordinators whose list of checkpoints stood still for 37 s. The test's bridge had no fixed MAC
  address, so unplugging a host could cut sound hosts off from coordinators. With a fixed one, neither
  came back. A cause in the code had been guessed for the second, and was wrong too. All site runs
  before `dc887056` had that bridge.
- `BackboneFinetuning` ended 3e-2 from DDP. DDP was wrong: it never averages parameters that were
  frozen when it wrapped the model, and its two ranks were 7e-2 apart. With those averaged by hand,
  the gap was 7e-8.
- `train_loss` differed from rank 0's by up to 0.2%. DDP's ranks differ from each other there, and
  ours is their mean.

## Seen, and left

- After a resume in mid-epoch, Lightning's `LearningRateMonitor` logs one more row.
- In both restores, a host that died just after the new job began got no strike, though an earlier
  one had. The reason was not looked for.

## Not tried

GPUs and NCCL; Megatron-LM's `pretrain_gpt.py`; whole models, dropout and 16-bit types under the
adapters; a healthy step's speed; Kubernetes and Slurm; NFS; a power loss that drops unsynced writes;
thinning after 15 minutes with no coordinator; and the audit's other eight clusters. Only the rows
that name `be87629f` ran after the last fixes.
