# A flat sum that the script had cleared came back after a resume

**Found by** the developers, as limits of the fixes of [torch-m7](flat-sum-lost-at-a-checkpoint.md)
and [torch-p7](skipped-flat-gradient-added-on-resume.md).

**How it showed.** A loop ended within a sum in `reduce(buffers=...)`, and the next phase began with
`flat.zero_()`. After a resume there, the sum was 4 in place of 2. And a loop that cannot repeat an
attempt added a skipped gradient to its next, if it had skipped two updates before the checkpoint.

**Cause.** A new process learns which tensors the buffers are only in its first `reduce()`. By then
the script has cleared them or not, and both leave zeros.

**The wrong guess** was that only a new argument of `track` could tell the two apart. The contents
are the same, but the calls are not.

**Fix.** From a load that owes such a sum until the first `reduce()`, the process notes which memory
`zero_`, `fill_` and `_foreach_zero_` are called on. Those parts are not owed. The checkpoint is read
again at its own loop, so the lines that only lead there clear nothing.

**What failed.** A buffer that was made at its first use, by `new_empty(n).zero_()`, lost its sum, as
an independent model tester found (torch-s4). Only memory that was there at the load now counts:
`test_a_flat_buffer_that_is_zeroed_as_it_is_made_is_still_owed_its_sum`.

**Other lines.** We ran three attempts on a saved sum, with ten lines between the load and the next pass. The first fix got three right.

| Attempt | Right | What it got wrong |
|---|---|---|
| Search the heap for the one tensor of zeros with the buffer's shape, and load the sum into it | 10, if no attempt is repeated | With a buffer that is made late, it wrote the sum into the script's own tally, and lost it. That script had been right |
| Take a buffer whose version has moved, and that is still zero, for cleared | 5 | A harmless `clamp_` lost the whole sum, and so did `flat[:1] = 0` and `flat /= 2` |
| Also note `flat[:] = 0`, and products and divisions by plain numbers | 7 | Under a default device, Dynamo traces what overhears a call. A model with `h[:, :1] = 0` and `fullgraph=True` could then never resume |

We took the third for exact, and landed it. An independent model tester found that failure (torch-u5), which any loop that clears its buffer at the top
could meet. That is likelier than this bug, so it was undone: `test_a_model_that_sets_a_slice_compiles_under_a_default_device_while_a_sum_is_owed`.

**What that left open.** A buffer that is cleared in another way, as by `*= 0` or in compiled code, is as before. One that is made anew between two loops looks
like one that is made at its first use, which is still owed its sum. A line there that reads the sum finds zeros. The guess of torch-p7 stays for those,
and still loses a sum that begins after two updates in a row.

**Cost.** Such a checkpoint is read twice.

**The end of it.** No listening can tell a line that reads the sum and then clears it from one that only clears it, so `track` now takes
`gradients=`, and such buffers are loaded like any state. A review proposed refusing every buffer that is not given there, which would
delete the listening too. We kept it, since the usual framework clears its buffers at each top, and resumes exactly with no such argument.
What was a guess is now refused, and only in a process that lacks the sum:

| A new process owes a sum, and | Before | Now |
|---|---|---|
| Leaves a loop before any optimizer has applied it | The next lines found zeros | A replacement starts again, a restart goes back a checkpoint, and a rerun is refused |
| Has left a loop after it was applied | A clearing that was not heard was undone | It is refused if its attempt gives another result with that sum than without |
| Cannot run an attempt again | The sum was added if the latest updates suggested that | It is refused, unless the attempt was heard to clear it |

**Tests.** `test_the_lines_after_a_loop_get_its_flat_sum_once_that_is_tracked`, and the three beside it.
