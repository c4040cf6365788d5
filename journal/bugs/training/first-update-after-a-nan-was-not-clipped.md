# The update in place of a first NaN was not clipped

**Found by** the developers, as a stated limit (K11).

**How it showed.** In an unverified manual loop, a mean of 9 was applied where the script clips to
1.

**Cause.** Until an optimizer steps, the loop may be one that skips a NaN as under DDP. So it is
shown the NaN, clips that, and gets the other replicas' mean only as it steps.

**Fix.** In that one step the calls of `clip_grad_norm_` are noted, and made again on the mean that
takes the NaN's place. They are noted in the two helpers that it calls, so any name for it works.

Clamps, products and divisions in place by plain numbers are overheard too, and made again in their
order. That covers `clip_grad_value_`, a clamp by hand, and a division by a count of tokens. Under a
default device each call was at first heard twice, as an independent model tester found (torch-s3):
`test_a_factor_is_applied_again_only_once_under_a_default_device`. The first mend missed `*=` and `/=`, which come again as `mul_` and `div_` (torch-u5).

**What that left.** That replay was the attempt at clipping by hand, and it fails for a factor that the
script works out from the gradient: 9 is applied in place of 1. No replay can mend it. Behind
`if norm > limit`, a NaN leaves the very same calls for a limit of 1 and of 100, as
`test_a_nan_shows_nothing_of_a_limit_behind_a_branch` asserts. Giving
the others' mean at once would make a loop that skips bad batches differ from DDP, with no fault at
all. Up to the optimizer's step both loops do the same. The batch itself is skipped, since no twin
can compute it.

**Test.** `test_the_first_update_in_place_of_a_nan_is_clipped`, whose case with a branch was an expected
failure.

## Designs that we worked out later, and did not build

| Design | What stopped it |
|---|---|
| Always skip that one update, as a loop that skips would | It is exact by construction, and deletes the replay. But it drops every replica's batch, where the manual promises the others' mean and `master_weights_lose_update.py` checks that |
| Skip it only if a dispatch mode hears the script measure the NaN | `if job.leads: log(norm)` measures in one replica, and `rank == 0` in one shard. They must all agree or they part, and that takes two collectives inside an optimizer's hook, outside the driver |
| Run the block again with the others' mean | The usual unverified loop has a bare loader, which would move on |
| Clip the mean to the last norm that was applied | It changes loops that do not clip, and a new process has no such norm |
| An argument that says the loop never skips | It is exact for those who give it, and leaves the default as it is |

The choice seemed to be between the first and the replay.

## The fix

The second design needed agreement only because it skipped an update. A replica that *starts again* needs none. So a dispatch mode hears every use of the
gradients in that one step. If one cannot be done again to the others' mean, that replica applies nothing and starts again. If only the lead logs a norm,
it copies a twin's right update. If all clip by hand, the job goes back to its checkpoint, once. A mark in the checkpoint folder then gives every process the others' mean at once.

We first meant to list the operations that measure. Listing the few that can be repeated is shorter, and also catches `grad = grad.clamp(...)` and a factor that is a tensor.

**A find.** Each process used to remember by itself that its loop never skips. A joiner did not, so at the next NaN it would have summed twice while its twins summed once.
We found that by reading, and the mark mends it.

**Cost.** A script that only logs a norm before its update pays one restart, at a job's first such NaN.

**Tests.** `tests/pytorch/test_first_nan.py`, and `test_it_is_not_applied_if_the_script_has_done_what_cannot_be_done_again`.
