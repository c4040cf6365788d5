# A tensor that lay still was taken for an average's past

**Found by.** `test_nor_is_a_copy_of_a_tracked_one[False]`, which failed once in a full run and passed alone.

**How it showed.** A sound script, with a copy of its tracked average, was refused for an untracked one.

**Cause.** The check matches tensors by their values, and let any tensor of one step be the past of any of the next. One that an
earlier run in the same process had left, and that never moved, so gave the copy a first move that its original had not made.
Which tensors were left depended on the order of the tests, and on when garbage was collected.

**Fix.** A tensor whose values are still there at the next step has not moved, and is nobody's past. The tests also collect
garbage first, since a leftover that is freed between two steps would still count.

**Cost.** An untracked average is not noticed if the script also keeps its last value, as an independent model reader saw.
`test_so_is_one_whose_earlier_values_are_kept` is the expected failure. We tried instead to offer the tracked average the same pasts as
its copy. That kept this refusal, but the sound script was refused again.

**Test.** `test_a_tensor_that_lies_still_is_not_taken_for_that_copys_past`, which fails without the fix.
