# Early sums over NCCL deadlocked twins

**Found by** an independent model tester, as cuda-2, cuda-3, cuda-5 and cuda-7. A run on an H200 confirmed the first two.

**How it showed.** Sound twins stood until the job's time-out, and were named. It took one kill after a checkpoint, a later loop with
another `N`, a test in a group's first step, or a replica that missed a `break`.

**Cause.** A rank that waits for its whole device waits for its early sums, which end only once every twin has launched its own. A twin
that first wanted a word from it, to compare shares or to leave the loop, never launched them.

**Fix.** Before either wait, a rank sends zeros for the rest of its plan. Those buckets are summed again, and stay in the plan. So does one
that waits for the lead's `job.write` within its passes.

**Options.** Waiting only for the current stream passed the same cases. But a script's own `torch.cuda.synchronize()` or `empty_cache()`
would still have deadlocked, and gradients from a side stream could have been read early.

**Cost.** Over NCCL, one more sum of the planned buckets as each loop ends, and in a step that compares shares after a hold.

**Test.** `test_no_rank_waits_for_the_word_of_a_twin_whose_device_waits_for_its_sums`, on a stand-in in which every wait for the device
waits for the sums.
