# One walk over the model, and less Python for each tensor

## The problem

A step listed the model's parameters twelve to fourteen times, and its modules eight times more, since a script may add one at any line.
At 292 tensors that was 13 ms of Python, during which a GPU has nothing to do. Under the adapters, each batch also took three samples of
each gradient, at five operators each.

## Options for the walk

| Option | Why it lost, or won |
|---|---|
| One list for each attempt | A pass may add a parameter, and so may the lines before `reduce()` |
| Drop the list when PyTorch's registration hooks fire | They miss `del`, pruning, `Module.to` with new parameters, and FSDP2's swaps |
| A leaner walk in Python | 0.65 ms for 1.13, tried earlier |
| **Keep the modules, and check at each use that each holds the same children** | Chosen. The check is `map` and `is`, with no Python for each module. It is exact, so nothing has to say when the list is stale |

A module that lists its parts in its own way is asked each time, as before. `test_walks.py` holds the result against PyTorch's after
nineteen kinds of change.

## What each change gains

A GPT-2 of 24 layers and 292 tiny tensors, on two ranks of a busy Xeon, so that nearly all is Python. Figures under `cProfile` overstate
calls in Python, and are single runs.

| Change | Before | After |
|---|---|---|
| The kept walk: listing the parameters, ms a step under `cProfile` | 41 | 3.7 |
| The same: the top of a step | 29 | 5.2 |
| One sample of a gradient, in µs with a warm cache, before it was hashed | 6.6 | 2.8 |
| Samples are compared once for each batch: operators on a GPU for each | 2 | 0 |
| The CPU's kernel takes a table and folds its own sums: two measures of 3 million parameters, ms | 4.8 | 4.1 |
| The clipping probes' waits for a device, counted | 64 | 1 |

A gradient that cannot complete a bucket no longer takes the lock; that was not timed alone. The kernel's table gains nothing at 302 MB,
where memory is the limit. We did not take samples in runs of 16 elements, which would miss the cache 16 times and not 256: most rows of
an embedding's gradient are zero, so fewer edits would show.

## The whole step

Three alternating runs on a 32-core EPYC, four jobs side by side, each beside DDP's run of the same job. *After* also has other work of
the same days. The host was not quiet: DDP's own step moved by a fifth.

| Over DDP's | Wall, before | Wall, after | CPU, before | CPU, after | Target |
|---|---|---|---|---|---|
| 302 MB | 1.11, 1.11, 1.05 | 1.04, 1.12, 1.08 | 1.46, 1.28, 1.22 | 1.25, 1.41, 1.41 | 1.05, missed |
| A GPT of 3 million | 1.33, 1.48, 1.24 | 1.15, 1.26, 1.22 | 1.32, 1.39, 1.27 | 1.16, 1.28, 1.30 | |
| `Trainer`, 3.7 million | 1.00, 1.19 | 1.03, 1.04, 1.06 | 1.03, 1.11 | 1.08, 1.04, 0.98 | 1.05, met by the median |
| Lightning, the same | 1.02, 1.20 | 0.98, 1.01, 0.97 | 1.04, 1.15 | 1.01, 1.03, 0.94 | 1.05, met |

The adapters' first runs *before* met our limit of 68 s, and gave nothing. **Their ranges overlap, so these runs do not prove a gain.** A
sampling profile is steadier: under `Trainer`, 8.5% of the main thread was ours before the last two rows of the table above, and that
includes the copy to buckets that DDP makes too. The 302 MB job has six tensors, and could gain nothing here.
[What stands in its way](where-a-healthy-step-goes.md#what-stands-in-the-way) is three passes over memory. Peak memory is still 1.14 to 1.26 of DDP's.

192 real replicas, and torchft at that size, gave no figure within the 75 s that each was allowed on those 32 cores.
