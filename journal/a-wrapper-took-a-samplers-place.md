# A stand-in for a random sampler lost writes, and missed a lazy `BatchSampler`

**Found by** an independent model tester (training-f5 and training-f6).

**How it showed.** New weights that were set through `loader.batch_sampler.sampler` were ignored.
Under PyTorch's own `BatchSampler`, a pause still drew a new order.

**Cause.** A [fresh fix](a-loader-moved-in-a-pause.md) put a wrapper in the sampler's place, and
expected it to be read while the iterator was made.

**Fix.** The script's sampler stays where it is, and its class's `__iter__` looks up what it is to
draw from. A loaded order waits for the first item.

**Tests.** `test_a_tracked_loader_keeps_the_scripts_own_sampler`, and the `batched` and `unbatched`
loaders in that file. They fail without the fix.
