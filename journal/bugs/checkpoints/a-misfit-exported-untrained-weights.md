# A run with no loop exported untrained weights

**Found by** an independent model tester (clients-k5).

**How it showed.** The checkpoint's keys did not fit, and the model was replaced by a random one.

**Cause.** A misfit counted only at the loop, since the script may yet add to its objects.

**Fix.** Until the model has the checkpoint's weights nothing is written, and a script that ends so is refused.

**Tests.** `test_a_run_with_no_loop_exports_no_model_that_its_checkpoint_does_not_fit`.
