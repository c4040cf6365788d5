# An optimizer with nothing to step on had a replica left out

**Found by** the generated loops (`--flat`, seed 31004).

**How it showed.** An unverified loop met a NaN, called `zero_grad()` and `optimizer.step()`, and
only then cleared its flat buffer. `step.batches` lost a replica, and the next overflow was not shown
to the script, which so made an update that DDP would have skipped.

**Cause.** Any optimizer's step counted as a step on the NaN, which was still in the buffer.

**Fix.** One of PyTorch's own optimizers with no gradients steps on nothing. Any other still counts,
since it may read the buffers itself.

**What failed.** At first that took in an optimizer whose own hook hands it the gradients, and the
NaN reached the weights. An independent model tester found it (torch-s3). One with a hook or a
closure now counts too: `test_an_optimizer_whose_hook_gives_it_gradients_has_not_been_skipped`.

It also missed Adafactor, whose module is `torch.optim` itself (seed 31056).

**Test.** `test_an_optimizer_with_no_gradients_does_not_step_on_the_nan_in_a_flat_buffer`.
