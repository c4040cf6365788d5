# Where an unchanged script's positions come from

The rules need, for each rank, the operation that it is blocked in and what it has completed on
each channel. An unchanged script tells us nothing, and the answer must be readable while the rank
is stopped.

| Option | Why it lost, or won |
|---|---|
| Wrap the functions of `torch.distributed` | Not built. DistributedDataParallel reduces gradients from C++, so the commonest job of all would show no operations |
| Poll the Flight Recorder from a thread | Not built. A stopped process stops the thread too, and leaves a position up to one poll old, which can name an operation that it had already left |
| A kernel on each `c10d` operator | Chosen. A short trial showed it seeing DDP's reducer, and that the `Work` it sees is the object that the script later waits on. Its cost is in [docs/performance.md](../docs/performance.md#on-each-host) |

The hook is loaded through `sitecustomize` rather than a runner that imports torch first, because
scripts set `CUDA_VISIBLE_DEVICES` and thread counts before their own import, and are often started
by a shell wrapper.

Three cases shaped it:

- **Gloo's sends and receives complete only inside `wait`.** If a posted receive counted as
  pending, a rank that hung in its own code after prefetching would seem to wait on its innocent
  neighbour. They count only while waited for.
- **A stopped rank looks like a waiter.** Stopped inside an all-reduce that all had entered, it is
  one stuck member among several, and the best verdict is ambiguous. The kernel knows better, so
  the agent reads the process state and shows such a rank as waiting on nobody.
- **"Finished" cannot be the rank's own word.** It is published from an exit handler, and a later
  handler can still fail or take minutes. Ending the job on it would have killed the rank there.
  It counts only once the process is gone.

The tests send their signal early in a run, so a separate trial tried random moments: the example
pipeline with its sleep removed, on four agents, with 4 or 8 ranks, with and without its shape
given. All 24 runs (12 SIGSTOP, 6 SIGKILL, 6 hangs) named exactly the right host and rank. A hang
under `torch.distributed.pipelining`'s GPipe schedule did too, in its one run.
