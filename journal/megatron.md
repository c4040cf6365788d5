# Megatron-Core

## The problem

A hand port took 27 lines and both sources, and ended 0.049 from its fault-free run after a kill. Megatron keeps gradients in `main_grad`, its distributed optimizer's `state_dict` has no moments, and three things in its step need every data-parallel rank: the gradient, the count of tokens, and the experts' loads.

## A hook, or the loop

`finalize_model_grads_func` is the natural hook, and would have left the loop to the script. But a survivor that takes over a lost replica's microbatches must run the schedule a second time, and that hook is called from inside the schedule. The script would also have had to clear buffers, skip updates and step the scheduler in the right places. Megatron-Core has no loop of its own to keep, so `train` is the loop, and the hook is used only within the world.

## What a microbatch must not depend on

- **How many others its replica runs.** The schedule divides by that number. Multiplying the gradients back afterwards would change when fp16 overflows, so `grad_scale_func` gives each microbatch the weight that it has with nobody away.
- **Who runs it.** Megatron's random tracker is per rank and in no `state_dict`. Tracking it as own state would satisfy the witness, but a survivor would then draw other masks for a lost microbatch. So each microbatch and chunk is seeded by its number. The masks differ from those of plain Megatron.
- **A bias that moves before the vote.** `finalize_model_grads` updates experts' biases from the world's loads. We take the loads out and leave zeros, which move nothing, and call Megatron's own update once they are summed.

## Wrong guesses

- `OptimizerParamScheduler.load_state_dict` adds to its count where one would expect it to set it. A process loads several times, so the count is cleared first.
- We expected to track the inner optimizer as it is. Its parts of 32-bit parameters are views that autograd knows of, and PyTorch raises on their `grad_dtype`. They are detached, as Megatron does for 16 bits.
- An interleaved pipeline ended 0.07 from the reference, with a gradient norm of 11,000. The reference was as wrong: with two stages, `batch_p2p_comm` must be off.
- An fp16 run ended 0.03 from the reference, which had run on half the ranks. Its microbatches had another weight, and it skipped another number of steps. On the same ranks the weights are equal.
- In an unverified loop, a gradient that is not finite is replaced just before the optimizer steps. Megatron and ZeRO have copied and clipped it by then. So a loop that passes `buffers` gets the clean mean at once.

## What is left

`overlap_param_gather` is refused, since weights are compared and copied between steps. Forcing the gather there would accept the setting and undo its purpose. Supporting it needs the state to be each rank's own part of the weights. The sum between worlds does not overlap the backward pass either, because only `.grad` has a hook for that.
