# Where a healthy step's time goes

Four replicas of one rank, each pinned to one core, beside the same job under DistributedDataParallel
(`benchmarks/torchft/compare.py --pin`). *Before* has plain operators and Gloo's meshes. *After* has
[fused checks](fused-checks.md) and [trees](a-flat-sum.md), but not the kernel's last change, which is worth 1%.

## The whole step

Three alternating runs on an otherwise idle 32-core EPYC. The three jobs ran side by side, so they shared its memory.
Each ratio is to DDP's run just after it, and all three are given.

| Job | DDP's step, s | Before, over DDP's | After | A rank's CPU in s: DDP, before, after | Peak GiB: DDP, before, after |
|---|---|---|---|---|---|
| 302 MB of state, 0.5 s asleep | 0.76 to 0.78 | 1.21, 1.25, 1.27 | 1.06, 1.08, 1.11 | 0.24, 0.41, 0.32 | 0.83, 1.02, 1.01 |
| A GPT of 82 million, 256 tokens | 2.6 to 3.1 | 1.21, 1.27, 1.54 | 1.00, 1.13, 1.21 | 2.57, 3.50, 2.78 | 2.08, 2.30, 2.33 |
| A GPT of 3 million | 0.16 to 0.21 | 1.28, 1.45, 1.57 | 1.08, 1.16, 1.19 | 0.15, 0.20, 0.19 | 0.45, 0.50, 0.50 |

**The targets of 1.05, 1.03 and 1.1 for memory are missed.** The larger GPT's runs had only three steps each, so its CPU
time, 1.08 of DDP's, is the better figure. Ranks end a step together, so there is no tail to report.
They are busy and do not wait: CPU time and sleep add up to the step.

## Its parts, beside the limit

One core of a loaded Xeon, which copies 8.9 GB/s, counting reads and writes. The *limit* is a part's bytes at that rate
(`benchmarks/checks.py cpu SIZE float32`, medians of seven steps, in ms). The sums are from the threads' CPU times in a real job.

| Part | Passes | 302 MB: limit, before, after | 82 million | 3 million | Does DDP pay it? |
|---|---|---|---|---|---|
| Fill the buckets, and hash | 2 | 23, 39, 26 | 68, 126, 89 | 1.5, 6.5, 5.1 | The copy |
| Screen, sketch, and hash again | 1 | 11, 51, 19 | 34, 183, 60 | 0.8, 12.0, 5.2 | No |
| Hash the weights | 1 | 11, 13, 13 | 34, 45, 42 | 0.8, 2.2, 2.2 | No |
| Sketch the mean | 1 | 11, 39, 17 | 34, 133, 53 | 0.8, 10.6, 4.0 | No |
| Put the mean back | 2, now 0 | 0, 14, 0.3 | 0, not timed, 2 | 0, not timed, 2.8 | No |
| The self-test | 0 | 0.2 | 0.2 | 0.2 | No |
| The sum over loopback | | 121 on Gloo, 114 on trees | | | Yes |
| Python: reports, the vote, walks over the model | | About 8 | | | No |

## What stands in the way

- **Three passes that DDP does not make**, over the gradient, the weights and the mean. At the limit they cost 34 ms, which is
  4.5% of the first job's step. So 1.05 leaves 4 ms for all Python, and that takes 8. Each pass finds a fault that the others
  cannot, so none was dropped. Hashing the weights beside the passes would hide 13 ms only because this benchmark sleeps.
- **Python, for each tensor.** A step lists the model's parameters twelve times, since a script may add one at any line. With
  292 tensors that is 13 ms, and on a GPU the largest cost that is left. A leaner walk took 0.65 ms for 1.13, and was not worth
  leaning on more of `Module`'s insides. [A kept walk](one-walk.md) has since taken nine tenths of that away.
- **Memory.** A rank keeps its gradient until the vote, beside its sum, while DDP frees each as it is copied. That is 0.08 GiB in the
  first job, and our imports are 0.05, so the floor is 1.16 there. The rest is [holes in the heap](overlapping-the-reduction.md#memory).
