# A healthy step with many tensors

## The problem

A model of 20,000 tiny tensors took 5.8 s a step, where DDP took 1.0 s. The same Python runs for each tensor of any model, and a GPU
waits while it does: on an H200 the checks and copies took 19.5 ms, of which the GPU was busy for 10.6.

The limit is DDP's own cost for a tensor, about 40 µs here, and 3.5 µs more for our three calls of the kernel.

## What each change gains

These are single runs on a busy 32-core EPYC, whose figures moved by a third from run to run. The model is `compare.py --tensors`'s.

| Change | Measured on | Before | After |
|---|---|---|---|
| Build the CPU's kernel for 64 tensors or more, however small. It was built only from 4 MB | 2,000 tensors, a step's CPU | 470 ms | 221 ms |
| Ask a tensor once for its row of the kernel's table. A device's hashes stay in one column, and are read back in one wait. The layout's hash is kept | The same, by another script | 221 ms | 156 ms |
| That change again | `checks.py` on a device's path, with 292 tiny tensors and kernels that do nothing, the least of 200 steps | 5.3, 6.3 ms | 3.8, 4.2 ms |
| Leave the garbage collector no tuple for each weight | Its time in a step of 1,000 tensors | 5.2 ms | 0.4 ms |
| The same | With a global batch | 24 ms | 6.7 ms |
| Look for zeros by `aminmax` on a CPU, twice in a step of Megatron's | 16 MB, by itself | 2.4 ms | 0.7 ms |
| A digest walks its tree once, and reads host memory with no operator | Not timed alone | | |

20,000 tensors took 2.4 s before the collector's change, and their first two steps 9 s each, where they had taken 12 to 13.

**The collector was a surprise.** Each weight had a named tuple, which Python never stops tracing, and which lived for a step. Those reached the oldest
generation, so a full collection came five times in 62 steps with a global batch, and one takes 0.1 to 0.2 s. DDP's loop had none. Twins wait for whichever rank collects.
They are now `Struct`s with `gc=False`, and plain integers.

## The whole step

Three runs in turns on an otherwise idle 32-core EPYC, two jobs at a time. Each figure is a step over DDP's, from runs made one after the other.

| Job | 0.4.0 | With the later fixes and these changes |
|---|---|---|
| 302 MB of state, 0.5 s asleep | 1.03, 1.03, 1.03 | 1.04, 1.05, 1.07 |
| A GPT of 3 million | 0.95, 0.99, 1.13 | 1.19, 1.24, 1.20 |
| 2,000 tiny tensors | 3.9, 6.0, 11.5 | 2.1, 2.1, 1.4 |
| A plain loop with a global batch | 1.09, 1.07, 1.09 | 1.12, 1.09, 1.01 |
| `Trainer` | 1.04, 1.08, 0.75 | 1.15, 1.14, 1.09 |
| Lightning | 1.50, 1.10, 1.04 | 1.06, 0.86, 1.13 |
| Megatron | 1.23, 1.15, 0.94 | 1.14, 1.14, 1.18 |

**The target of 1.03 at 302 MB is missed, and only the tiny tensors show a gain.** DDP's own step moved by up to a half between runs, so a figure under 1 is noise.
The first two rows and `Trainer`'s are worse than 0.4.0's in every run. We did not find why. At 302 MB the training thread calls the kernel as often in both,
and took 83 ms against 0.4.0's 88 under a profiler. One pair of runs on another machine, before these changes, had the GPT at 1.18 against 1.19.

An earlier try ran six jobs at once. The short ones ran our side while the others were importing, and DDP's after, which put the GPT at 1.5 in both commits.

## What did not pay, or was not done

- **A profile by the wall clock misled us.** Any operator hands the core to the threads that sum, so their time showed up under the clipping probes.
- **`_foreach_copy_` for the mean.** It could save 0.7 ms on an H200 at most, and gradients that share memory would be written in no fixed order.
- **Samples as bytes on a CPU**, in the search for edits. CI would then no longer run the path that a GPU takes.

## What stands in the way

- At 302 MB, five passes over memory take 47 ms on one core, against a limit of 24. [DDP makes two of them](where-a-healthy-step-goes.md#what-stands-in-the-way).
- The rest is flat: about 35 µs for each tensor, over some thirty loops, each of which misses the cache. A global batch adds two hooks and three samples for each tensor and batch.
- **None of this has run on a GPU.** The kernels' tests pass in Triton's interpreter. Taking 2 ms of Python from 19.5 would still miss the target of 15.
