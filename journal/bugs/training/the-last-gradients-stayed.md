# An automatic block left its gradients

**Found by** an independent model tester (clients-n3).

**How it showed.** A backward pass after a loop was 81% off.

**Cause.** Only the next attempt cleared them, though the manual says that leaving the block does.

**Fix.** They are cleared as the next backward pass reaches them, and at the loop's end.

**What failed.** Clearing them as the block ends broke one of our own tests, which reads them after it, as a script that logs
their norm would.

**Cost.** A line that reads a gradient after the loop, or after `torch.autograd.grad`, found None, which is
[mended](gradients-gone-after-a-loop.md).

**Tests.** `test_no_later_pass_adds_to_an_automatic_blocks_gradient`.
