# Rounding failed a sound job at a full restart

**Found by** an independent model tester, as steps-12.

**How it showed.** On hosts of another kind, the first update was said to move the weights otherwise, and the script was refused.

**Cause.** A bias before BatchNorm has a gradient of rounding errors alone, which Adam turns into whole steps. The limit went by the means' distance,
to which those add nothing.

**Fix.** For each sampled element of the mean that differs by over 0.1%, the element of the update that is furthest apart is left out. To leave out
whole tensors would have missed a key's bias within a fused projection.

**Test.** `test_gradients_that_are_only_rounding_excuse_their_own_elements_and_no_others`.
