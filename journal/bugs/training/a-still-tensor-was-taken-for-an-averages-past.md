# A tensor that lay still was taken for an average's past

**Found by.** `test_nor_is_a_copy_of_a_tracked_one[False]`, which failed once in a full run and passed alone.

**How it showed.** A sound script, with a copy of its tracked average, was refused for an untracked one.

**Cause.** The check matches tensors by their values, and let any tensor of one step be the past of any of the next. One that an
earlier run in the same process had left, and that never moved, so gave the copy a first move that its original had not made.
Which tensors were left depended on the order of the tests, and on when garbage was collected.

**Fix.** A tensor whose values were there at the step before, and are still there at the next, is nobody's past. The tests also collect
garbage first, since a leftover that is freed between two steps would still count.

**What the first fix broke.** It asked only about the next step, and so missed an untracked average whose earlier values the script kept too,
as an independent model reader saw. Offering the tracked average the same pasts as its copy failed: the sound script was refused again.
But each of those was new once, which a leftover never is.

**Cost.** Such an average is found one step later than others.

**Tests.** `test_a_tensor_that_lies_still_is_not_taken_for_that_copys_past`, which fails without the fix, and
`test_so_is_one_whose_earlier_values_are_kept`, which fails with the first one.
