# `--rotate drop` by itself reported success

**Found by.** An independent model tester (upkeep-15).

**How it showed.** It exited 0, and said that the old certificates would be refused. No file had changed.

**Cause.** It could not be told from a repeated `drop`, which is allowed.

**Fix.** An authority that a change makes says so in its name. Without one, `drop` is refused. A repeated `drop` says that it
changed nothing.

**Test.** `test_a_step_out_of_order_is_refused` and `test_a_repeated_drop_says_that_it_dropped_nothing` in
`tests/wire/test_rotation.py`.
