# The line after an automatic loop found no gradients

**Found by** an independent model tester (torch-p4). The fix of
[clients-n3](the-last-gradients-stayed.md) caused it.

**How it showed.** A script that logged the last gradient's norm after its loop, or after
`torch.autograd.grad`, failed with an `AttributeError`. It had worked in the release before.

**Cause.** The loop's end cleared the gradients, since its hooks ended there. And a tensor's hook
also runs in `torch.autograd.grad`, which adds to no `.grad`.

**Fix.** The state, and not the loop, knows which gradients are spent. They go when a backward pass
is about to add to one, or when the next loop begins. The tensor's hook only puts a second hook on
the node that adds, which `torch.autograd.grad` does not run. A gradient that the script has set
since is left alone. A copy from a loop's end has the spent gradients, and says that they are.

**What failed.** Under FSDP2 a pass reaches only the gathered parameters, and a new process has none
before its first forward pass. So a rerun added to what it had loaded: 6 in place of 1. It now
watches them from that pass on.

The fix at first held weak references to the gradients, so `model.to(...)` of a sharded model raised
after the loop, since `swap_tensors` allows none. An independent model tester found that (torch-s1).
It now holds their ids: `test_a_spent_gradient_can_be_swapped_as_a_sharded_models_cast_does`.

The next loop also set to None those that the script had since put in a list, which cut the list
loose (torch-s6). They are now zeroed in place:
`test_a_spent_gradient_that_the_script_holds_begins_the_next_loop_as_zeros`.

**Cost.** The checkpoint at an automatic loop's end is larger by the gradients, and a process that
resumes from it reads it twice, as for a manual loop that clears at its top.

**Test.** `test_an_automatic_loops_last_gradient_can_be_read_but_is_not_added_to`.
