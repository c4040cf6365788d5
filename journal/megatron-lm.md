# Megatron-LM's `pretrain`

## The problem

People launch `pretrain_gpt.py`, and not a loop of their own on [Megatron-Core](megatron.md). Its loop is 600 lines long, reads dozens of arguments, and changes with each release. It cannot drop a step or jump to a later one.

## Where to enter it

| Option | Outcome |
|---|---|
| Write a loop that calls its logging, evaluation and saving | Reasoned only. Their signatures differ between 0.16 and 0.19, and any argument that we overlooked would be ignored silently |
| Replace `train_step` | Reasoned only. It too differs, and has the optimizer's part |
| Replace the schedule that `train_step` calls | Chosen. It runs attempts until one is decided, and returns with the job's gradients |

Megatron-LM sees one replica as its world, so it asks for all of the step's microbatches. Its counts of samples, its ramp and its rate are then right as they are.

The iteration is a local variable. A process that is dealt a later step raises an exception through the loop, and enters it again. That must come before the passes, since `train_step` begins by clearing the gradients. The loop's timer, hooks and rerun engine are put back first.

The step ends in `training_log`, because the sums of the log's interval are state. A replacement's first line would otherwise average over fewer steps.

## Evaluation

The other adapters let every replica evaluate everything. With 192 replicas and `--eval-iters 10`, that is 1,920 shares of forward passes, or about 640 steps' time.

| Option | Outcome |
|---|---|
| Make it a step with no update | Reasoned only. The job's steps would no longer be Megatron's iterations |
| Let the losses ride on the next step's sums | Reasoned only. A lost replica leaves a hole, and the last evaluation has no next step |
| Each replica leaves its part in a file | Chosen. A part that is a step's length late is computed by the others. Losses are only logged, so nobody need agree on who did what |

## Things that one replica does

`job.write` gives a file one writer, but Megatron's save is a collective of all a replica's ranks. So the first rank takes the turn, and tells the others by a broadcast. The save goes into a draft, as Trainer's does, and folders are now placed before the file that names the latest.

The same serves the data sets' index cache and the C++ helper, which each replica's first rank would build in place at once. We saw that by reading, and have not run the race.

A user may leave for torchrun and come back. firstfault's older checkpoint would then win, and overwrite the newer ones. So ours carry a mark, and a later one without it is refused.

## Testing it

megatron-core ships `megatron.training` from 0.17 on, but asks for Python 3.12. Release 0.19.2 needs only `typing.override` of that, so CI runs its real loop under a short script. No package has `pretrain_gpt.py`, which `make test-megatron-lm` takes from a checkout.

Each run below agreed with torchrun: weights and moments within 2e-5, and each logged loss, rate and count within 1e-5 of its value.

| Run | On |
|---|---|
| A ramp and a sharded optimizer with both overlaps, through a kill, a freeze and a full restart | The 0.19.2 package; `pretrain_gpt.py` of 0.16.1 |
| Experts with a bias, from Megatron's checkpoint, with a standby, and kills in an evaluation and in a save | The package; `pretrain_gpt.py` of 0.16.1 |
| Tensor size 2 by two stages in bf16, with a kill | The package |
| Those three, by `make test-megatron-lm` | `pretrain_gpt.py` of 0.19.2 |
| Once: an interleaved pipeline with the loss for each token, TensorBoard and a kill | `pretrain_gpt.py` of 0.19.2 |
| Once: experts over two ranks, with a kill | The package |
| Once: dropout with a kill, beside our own run on one replica | The package |

With experts, 0.16.1's logged z-loss was 0.25% from ours on two ranks. It logs only its last rank's share, and ours is the whole batch's, so that release is compared on one rank.

Every other failure was the stand-in's or the test's. Without Transformer Engine, 0.16.1's router reads an undefined name, and the distributed optimizer cannot load into a new Adam. We also took the thresholds of 0.19's ramp for samples, and they are tokens.

## What is left

- Megatron's own save holds up the whole job, and has only one replica's ranks to write it. `--async-save` would need the draft to be placed some steps later, by whoever still lives.
- Weights & Biases needs one run that successive leads resume.
- `--exit-duration-in-mins` needs one clock for the job.
