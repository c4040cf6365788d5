# The update in place of a first NaN was not clipped

**Found by** the developers, as a stated limit (K11).

**How it showed.** In an unverified manual loop, a mean of 9 was applied where the script clips to
1.

**Cause.** Until an optimizer steps, the loop may be one that skips a NaN as under DDP. So it is
shown the NaN, clips that, and gets the other replicas' mean only as it steps.

**Fix.** In that one step the calls of `clip_grad_norm_` are noted, and made again on the mean that
takes the NaN's place. They are noted in the two helpers that it calls, so any name for it works.

**Still open.** Other changes, such as clipping by value or by hand, are missed in that update.
Replaying every operation would repeat its side effects, and would miss a branch on the norm. Giving
the others' mean at once would make a loop that skips bad batches differ from DDP, with no fault at
all. Up to the optimizer's step both loops do the same. The batch itself is skipped, since no twin
can compute it.

**Test.** `test_the_first_update_in_place_of_a_nan_is_clipped`, whose case by hand is an expected
failure.
