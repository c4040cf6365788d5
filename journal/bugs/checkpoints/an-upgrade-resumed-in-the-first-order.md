# A mended loader resumed in its first epoch's order

**Found by** an independent model tester (upkeep-1).

**How it showed.** `on_pass(0)` came at epoch 2's offset.

**Cause.** A bare loader's epoch was recorded only for a sampler, and a missing one was read as 0.

**Fix.** With `on_pass` that is refused, and the refusal shows how to give the pass by hand.

**Tests.** `test_a_bare_loaders_pass_that_was_never_recorded_is_not_taken_for_the_first`.
