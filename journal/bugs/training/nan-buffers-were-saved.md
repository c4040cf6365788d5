# NaN buffers were saved, and sound checkpoints pruned

**Found by** an independent model tester (numbers-10).

**How it showed.** A running minimum that began at infinity became NaN. Only checkpoints from after
that were left.

**Cause.** Whatever was not finite as built was exempt for ever, and buffers in no `state_dict` were
saved without a look.

**Fix.** Such a buffer may be infinite, but not NaN. The opposite mistake is mended too: a mask that
the first pass made had every save declined.

**Test.** `test_a_running_buffer_that_has_become_nan_is_not_saved` and
`test_a_mask_that_the_first_pass_makes_is_saved`.
