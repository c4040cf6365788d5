# A division of 64-bit gradients was taken for clipping

**Found by** a generated loop (seed 720004 of `--orders`).

**How it showed.** A loop that divides by its three microbatches was refused in its second epoch.

**Cause.** Twins found the factors 0.3333333333333334 and 0.33333333333333326. Their error allowed for the rounding of each element,
but not for that of the sums, which are in 64 bits too. Our first guess, subnormal gradients, was wrong.

**Fix.** A factor's error includes that of the sums.

**Tests.** `test_a_division_of_64_bit_gradients_is_not_taken_for_clipping`.
