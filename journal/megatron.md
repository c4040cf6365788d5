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

The job's batch is then one microbatch for each of that group's ranks. Verdicts see the group as part of the tensor group.

It does not give users quite the same. With bf16 and Adam, each parameter takes 6 bytes whole and 12 that are sharded, and our sum adds 4 that are sharded. These figures are counted, not measured, for 405 billion parameters over 8 by 16 ranks:

| The optimizer is spread over | Bytes | GB in a rank | Hosts that a fault restarts, of 3,072 |
|---|---|---|---|
| 1 rank | 22 | 70 | 16 |
| 2 | 14 | 44 | 32 |
| 4 | 10 | 32 | 64 |
| 8 | 8 | 25 | 128 |
| All 192, in plain Megatron | 6.1 | 19 | All |

Ties would have the same table, since a shard needs a twin outside its group. They would only swap fewer hosts for spares, and show the group in verdicts. So they stay unported.

## A gather that overlaps

With `overlap_param_gather`, a rank's weights are whole only after its next forward pass. We first gathered right after the update, since twins compare and copy weights between steps, and so overlapped nothing. Now the state is the optimizer's shard, with the buffers and frozen parameters. The 16-bit weights are no longer hashed, copied or saved.

- **No collective in `on_load`.** One rank may load while the rest of its replica does not. So a load only renews the rank's own shard, and every attempt asks for a gather.
- **Megatron asks only after a backward pass.** A replica with an empty share would have gone on with old weights. We found that by reading.
- Without the overlap, nothing gathers before the passes, so whole weights are still the state. The two kinds of checkpoint therefore differ.

## Experts

They lie within a replica, and their gradients are like any others. Auxiliary losses are scaled through `grad_scale_func`, so they needed nothing. Two things are counted over the whole step: the tokens that move each router's bias, and the logged losses. Both ride on the step's `sums`, and the bias moves once the step is decided. `global_aux_loss` needs a sum over all ranks within each forward pass, and is refused.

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

## A healthy step

`python benchmarks/megatron_step.py --ranks 3` trains 3.7 million parameters, on three cores of a busy machine. Each cell has the median step in ms, as firstfault's over Megatron's, in three alternating pairs.

| Tokens for each rank | | Wall | Median ratio |
|---|---|---|---|
| 1,024 | At first | 468/396, 485/396, 508/379 | 1.23 |
| 1,024 | The same adapter, later | 456/351, 443/394, 476/347 | 1.30 |
| 1,024 | With gradients cleared before the step ends | 462/424, 509/416, 512/408 | 1.22 |
| 6,144 (`--sequences 24`) | Likewise | 2075/2033, 2317/1906, 2097/2053 | 1.02 |

**The target of 1.05 is missed on the short step, and the long one's pairs disagree.** A profile of the short step gave 71% to Megatron's schedule, 18% to the sum and the vote with their waits, 7% to the optimizer, and 3% to copying gradients. Each of our ranks also updates all the weights, where Megatron's updates a third.

That copy was needless. Megatron clears its gradients as a step begins, so they passed for a sum that the script carries, and were copied, sent to joiners and saved. Clearing them first spares a second copy of the gradients. Its 3% is within these runs' noise.

## What is left

The sum across replicas does not overlap the backward pass, because only `.grad` has a hook for that. By the roofline that costs 0.24 s of a 10 s step for 6 GB, and less with a sharded optimizer. Later stages already hide it behind the pipeline's drain. To mend it, `reduce()`'s buffers need places in the early sums, and versions of their own. The adapter would then report each bucket once Megatron has reduced it. With one core for each rank, we could not have measured a gain.
