# A gradient that was set by hand replaced earlier batches

**Found by** an independent model tester, as scripts2-13.

**How it showed.** With `torch.func.grad` and `requires_grad=False`, only each share's last batch was trained.

**Cause.** Only weights that require a gradient were watched for edits.

**Fix.** All are, but for those whose gradients are slices of `buffers`.

**Test.** `test_a_gradient_that_is_set_by_hand_is_watched_though_its_weight_is_frozen`.
