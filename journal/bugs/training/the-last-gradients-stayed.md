# An automatic block left its gradients

**Found by** an independent model tester (clients-n3).

**How it showed.** A backward pass after a loop was 81% off.

**Cause.** Only the next attempt cleared them, though the manual says that leaving the block does.

**Fix.** It now does.

**Tests.** `test_an_automatic_block_leaves_no_gradient`.
