# Rounding under autocast convicted a sound host

**Found by** an independent model tester (numbers-18).

**How it showed.** A host with other kernels got `fault` for 0.056%.

**Cause.** The floor went by the parameters' types, which autocast leaves at 32 bits.

**Fix.** It goes by the gradients too, whose last bits are zeros if they were computed in 16. That
needs no patch of PyTorch, and covers FSDP2's policy. See
[rounding-is-not-a-fault](../../rounding-is-not-a-fault.md).

**Test.** `test_autocast_shows_in_the_gradients_of_float32_weights`.
