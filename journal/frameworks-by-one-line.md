# Hugging Face and Lightning, by one line

## The problem

Hand ports of each took about 75 lines. They bypassed the framework's loader, and a replacement lost its epoch and its log. A backend that showed the whole job as one world kept the loaders, but had to guess an absent rank's values, and broke saves.

Both adapters give each replica a world of one, and number the batches that DDP's ranks would read. They then train by [global batches](the-same-global-batch.md).

## The loop

A framework must be able to drop a step, and to jump to a later one. Neither has a hook for that.

| Option | Outcome |
|---|---|
| `Trainer`: give placeholder batches, and do the work in `training_step` | Reasoned only. A subclass's `training_step` would get the placeholders, and a jump needs an exception through private code anyway |
| `Trainer`: replace `_run_epoch` | Chosen. It repeats the order of about fifteen of its lines, so each hook is looked for at the start |
| Lightning: run all passes first, and replay their outputs | Reasoned only. Hooks would run after their passes, and an idle replica has no outputs |
| Lightning: jump by its own resume | Reasoned only. In the middle of an epoch it may validate again, or skip an epoch's opening hooks |
| Lightning: let it run a rank's number of passes, and add the rest before the optimizer's step | Chosen. A jump sets its counters from four numbers |

## Tokens

`Trainer` divides each loss by the tokens of the whole step, which it gathers before the passes. Reading all batches in every replica grows with the job. Dividing after the sum is wrong for a loss with a term that is not divided, such as a router's. So whoever trains a batch also counts the one in the same place of the next step, and the count rides on this step's sum. Only a run's first step counts them all, and each epoch's first where the order is drawn.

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

## Four silent errors

A model that was set to try the first version as a user found these, each with no fault and status 0.

### The world's size

`args.world_size` was 1, so `accumulation = GLOBAL // (batch * args.world_size)` tripled the batch on three ranks.

| Option | Outcome |
|---|---|
| Mend that one property | `dist.get_world_size()`, `accelerator.num_processes` and `PartialState` would still say 1 |
| Tell everyone the true size | The frameworks then shard loaders and size the lists of their gathers by it. Reasoned only |
| Tell the true size to all callers but the frameworks, and refuse those callers' collectives | Chosen. Without the refusal, `all_reduce(x) / world_size` would be a new silent error |

We first asked the seal's `is_the_scripts` who had called. It takes whoever calls `track` for the script, which here is `transformers`, so the framework's own gather was refused.

`accelerator.num_processes` is the true size within a pass too. That replaced our own copy of `compute_loss`'s factor, whose conditions differ between releases.

### A rerun on other replicas

The place in the data was one rank's count of batches. From three ranks to four, 42 of 240 samples were never trained.

| Option | Outcome |
|---|---|
| Count samples, and let the step grow with the ranks | An epoch then has another number of steps, so the schedule, `max_steps` and the padding of each epoch's end all move. Reasoned only |
| Refuse | Safe, but a job that has lost hosts could not go on |
| Keep the first run's ranks, batch size and accumulation | Chosen. The global batch already lets any number of replicas share a step |

That layout is needed before the scheduler is built, and a replacement gets the job's state only later. So it is a file, written by `job.write`. A script that derives its batch size or accumulation from the new size gets the first run's back.

### Orders that are drawn

`group_by_length` ended 0.1 from DDP. It draws from the global generator, which we had seeded for each epoch. Under DDP that generator runs on: each loader takes one seed from it as it begins, so every evaluation changes the next epoch's order. A `WeightedRandomSampler` under Lightning had the same error.

We thought of tracking the global generator itself. But a callback that draws in the lead alone would then part the replicas' orders. So the state has only a count of evaluations for each epoch, and any process replays the draws from the first run's generators. Such an order cannot be read ahead across an epoch's end.

Lightning still differed from its first step. Its DDP strategy seeds again as it sets up, which we had missed. That also decides the weights of a model that is built in `setup`.

One case stays apart from DDP: in transformers 5.10, though not 5.20, the evaluation's own sampler draws from that generator too. Each epoch still has each sample once.

### `eval_loss`

Ours was a third of DDP's on three ranks. `Trainer` divides each loss by the tokens of all ranks' batches, and multiplies by the number of ranks. A model that accepts `num_items_in_batch` and ignores it, as DistilBERT's classifier does, keeps only the factor. So DDP's figure is the odd one, and it is as odd in training. We match it all the same, since a dashboard or a threshold must not jump. Evaluation reads a round of batches at a time, and fills the last as accelerate does. Our first try drew that last round from a second pass over a shuffling sampler, and was 9% off.

Lightning's validation is one device's. DDP's also counts the samples that it repeats to make ranks equal, and we left that out.

## What a tester and a reader found

| Found | Cause |
|---|---|
| `ckpt_path="last"` failed in every rank, if firstfault had no checkpoint yet | Lightning's checkpoint from an epoch's end has the next epoch's number and the last one's count of batches. We had only resumed from within an epoch. Each kind is now turned into a place, and Lightning's own resuming is ended at once |
| The final model could go unsaved, with status 0 | A replica that joined as the loop ended had counted none of the last step's saves, so its draft had an earlier turn than its twins' sweeps. The loop's end now begins a new count, as it does for `job.write` |
| A power loss could leave the only checkpoint empty | The note that calls a draft whole was synced, and the draft was not |

## Standbys

The first version let Lightning run the batches of `job.replica`, and threw all those passes away if the share was another. With a standby every share is another. Now each of Lightning's passes takes the share's next batch, if that has the pass's `batch_idx`. A pass with none runs forward only, and its buffers are put back. Skipping it would hide a batch from callbacks that count. Loaders fetch ahead by the places of the latest share.

## Releases

| Release | Outcome |
|---|---|
| transformers 5.27.1, accelerate 1.16; Lightning 2.6.6 | The tests' |
| transformers 5.10.1, accelerate 1.10.1 | A classifier with a kill ended 2e-7 from DDP |
| transformers 5.3.0 and 5.4.0 | Every hook is there, and the weights ended 0.07 apart. Their DDP divides by the accumulation twice. So a look for hooks is not enough, and the range begins at 5.10 |
| Lightning 2.5.0 | The tests' script with no fault ended within 1e-12 |

## Runs beside the tests

Each ran once, on three ranks. The figure is the largest difference in any weight from the script's own torchrun run.

| Run | Difference |
|---|---|
| Two layers of distilgpt2, with a standby, a kill, a freeze of 8 s and a full restart. All logged losses, norms and rates were equal to four digits | 1e-7 |
| The stock `Trainer`, resumed from that run's `checkpoint-40`; ours from the stock one's, with a kill | 1e-7; 1e-7 |
| Lightning with an average of the weights and a plateau schedule, a kill and a full restart | 2e-7 |
| Lightning with BatchNorm in float64, a standby and a kill | 5e-15 |

## A healthy step

**The target of 1.05 times the framework's own DDP is missed.** `python benchmarks/frameworks.py transformers --ranks 3 --steps 18` trains 3.7 million parameters on 1,024 tokens for each rank. It ran on three cores that other work also used, so wall times are inflated. Each cell has the median step in ms, as firstfault's over DDP's, in three alternating pairs.

| | Wall | Rank 0's CPU | Median ratios |
|---|---|---|---|
| `Trainer` | 789/676, 806/676, 817/740 | 494/434, 490/421, 493/432 | 1.17, 1.14 |
| Lightning | 808/783, 821/684, 881/731 | 502/480, 514/450, 533/451 | 1.20, 1.14 |

That is about 60 ms of CPU a step. A profile of the training thread, which inflates Python's part, gave these in ms a step. Some overlap.

| Part | ms |
|---|---|
| Listing the parameters, 14 times a step | 28 |
| Looking for edits of gradients between batches | 27 |
| The fused hashes, copies and sketches | 16 |
| The adapter's own reading, counting and seeding | 13 |

The first two grow with the number of tensors and not with their size, and lie in the loop. Keeping the list of parameters for a step is the next thing to try. An older loop, with four ranks on an idle machine and 82 million parameters, took 1.00 to 1.18 times DDP's step under `Trainer`, and 1.12 to 1.19 under Lightning. We had at first put such ratios down to noise, which was wrong.
