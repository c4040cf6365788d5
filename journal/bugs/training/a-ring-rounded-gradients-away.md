# A ring rounded 16-bit gradients away

**Found by** the developers, who played a ring's order of additions on a CPU. It was listed as B10.

**How it showed.** With bfloat16 gradients over NCCL, the mean would be 1.4% off at 192 replicas, and 34% at 1,024.

**Cause.** A ring adds each twin's part to a running sum of 8 bits' precision. Finer sums were only an option.

**Fix.** With more than 16 replicas, each piece is summed in float32. [Finer sums](../../finer-sums.md) has the options and the cost.

**Test.** `test_a_ring_errs_by_less_than_twice_a_tree_unless_it_may_round`.
