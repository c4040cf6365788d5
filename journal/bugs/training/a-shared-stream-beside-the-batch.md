# A script that chose its data by `step.batch` was refused for a stream that all read

**Found by.** CI, before a release.

**How it showed.** The script of training-g5 was refused: "all replicas read the same data".

**Cause.** The new comparison of items let `step.batch` excuse equal items, but not equal shards.

**Fix.** It excuses both. A sampler that divides by PyTorch's default group is still refused.

**Test.** training-g5, in `tests/bugs/cases.txt`.
