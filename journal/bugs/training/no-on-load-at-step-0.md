# `on_load` was not called at step 0

**Found by** an independent model tester (loops-4).

**How it showed.** A table that is made from frozen weights stayed each replica's own, and the loss
was 7.24 for 0.99.

**Cause.** Aligning loaded the lowest replica's state without the call. So did the second load of a
torn copy.

**Fix.** Both call it.

**Test.** `test_what_replicas_built_differently_is_the_lowest_ones_after_a_restart_too`.
