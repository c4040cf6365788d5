# A loader's load drew a later shuffle

**Found by** an independent model tester (loops-7).

**How it showed.** After one kill, a `StatefulDataLoader` whose sampler ends in `return iter(shuffled)` lost 11 of 48
samples.

**Cause.** torchdata calls `iter(sampler)` once more when it loads a state.

**Fix.** The state is kept from four items back, and their indices are compared. If they differ, the pass is read from its
start. That also covers a sampler that defers its load under any name (K21). [The design](../../a-count-is-not-a-place.md)
has the options that lost.

**Tests.** `test_each_new_process_reads_what_the_first_would_have`, with `shuffled stateful sampler` and `deferring sampler`.
