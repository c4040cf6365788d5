# Megatron-Core

## The problem

A hand port took 27 lines and both sources, and ended 0.049 from its fault-free run after a kill. Megatron keeps gradients in `main_grad`, its distributed optimizer's `state_dict` has no moments, and two things in its step need every data-parallel rank: the gradient, and the count of tokens.

## A hook, or the loop

`finalize_model_grads_func` is the natural hook, and would have left the loop to the script. But a survivor that takes over a lost replica's microbatches must run the schedule a second time, and that hook is called from inside the schedule. The script would also have had to clear buffers, skip updates and step the scheduler in the right places. Megatron-Core has no loop of its own to keep, so `train` is the loop.

## Where the optimizer is sharded

| Option | Outcome |
|---|---|
| Tie several replicas into one world, by `--shard` | An earlier version did, and ended within 2e-7. It changed about 39 files of the core |
| Make the replica larger, with Megatron's data-parallel group inside it | Chosen. It needs nothing of the core. A shard has no twin within its group, so either way a fault takes out all of those ranks |

The job's batch is then one microbatch for each of that group's ranks. The cost is that verdicts see the group as part of the tensor group.

## What a microbatch must not depend on

- **How many others its replica runs.** The schedule divides by that number, and `grad_scale_func` multiplies it back. The earlier version scaled by a replica's usual share, and by our arithmetic was off by the group's size in an interleaved pipeline. Its test had the loss for each token, which takes another path.
- **Who runs it.** Megatron's random tracker is per rank and in no `state_dict`. Tracking it as own state would satisfy the witness, but a survivor would then draw other masks for a lost microbatch. So each microbatch and chunk is seeded by its number.
- **The size of earlier steps.** The earlier version began step `s` at `s * N`, and a ramp from 16 to 32 jumped from microbatch 39 to 80. Numbers now follow from the count of those trained.

## Wrong guesses

- `OptimizerParamScheduler.load_state_dict` adds to its count where one would expect it to set it. A process loads several times, so the count is cleared first.
- We expected to track the inner optimizer as it is. Its parts of 32-bit parameters are views that autograd knows of, and PyTorch raises on their `grad_dtype`. They are detached, as Megatron does for 16 bits.
- An interleaved pipeline ended 0.07 from the reference, with a gradient norm of 11,000. The reference was as wrong: with two stages, `batch_p2p_comm` must be off.
- We expected Megatron 0.16 to load its own `torch_dist` checkpoint on PyTorch's Adam. It lacks each parameter's `step`, so the tests' stand-in for a GPU supplies that.

## What has run

The CPU answered to "cuda". A small `GPTModel` trained for 24 steps on two replicas, with ragged labels and a batch that doubles. The figure is the largest difference in any weight from Megatron's own step under torchrun, on one replica's ranks.

| Run | Difference |
|---|---|
| The distributed optimizer over two ranks with both overlaps, from and to `torch_dist`, through a kill, a freeze and a full restart | Under 2e-5, in the tests |
| An interleaved pipeline with the loss for each token, a standby and a kill | Likewise |
| That pipeline with the mean loss, and no fault | 1e-7 |
| Tensor size 2 in bf16, with a kill | 0 |
| The distributed optimizer with the loss for each token and a kill, on 0.16.1 and on 0.15.0 | 1e-7 |
| Tensor size 2 with dropout and a kill, beside its own elastic run with no fault | 1e-7 |

## What is left

`overlap_param_gather` overlaps nothing, since weights are compared and copied between steps. Real overlap needs the state to be each rank's own part of the weights. The sum across replicas does not overlap the backward pass either, because only `.grad` has a hook for that. Experts and fp16 are refused. `benchmarks/megatron_step.py` has not been run on this version.
