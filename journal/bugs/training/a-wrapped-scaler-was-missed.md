# An overflow named a sound host if the scaler was wrapped

**Found by** an independent model tester (numbers-16).

**How it showed.** A replica that overflowed alone, as the scale first came down, was parked.

**Cause.** Scalers were found by their type.

**Fix.** They are found by their state's keys, at any depth, as the guard against untracked ones
finds them.

**Test.** `test_a_scaler_is_found_inside_a_wrapper`.
