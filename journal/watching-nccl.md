# Watching NCCL without harming it

The first watcher had only ever run on Gloo. On one H200 it broke CUDA graph captures, ended a job
that only replayed graphs, kept 8,383 MiB of dropped tensors alive, took 112 µs for an operation of
14 µs, and named nobody for a hang under `batch_isend_irecv`. Most of that came from one choice: it
held each `Work`, and polled `is_completed` from a thread.

## How an operation is seen to end

| Option | Why it lost, or won |
|---|---|
| Poll `Work.is_completed` | The Work holds the outputs. The poll is a CUDA call. It is also true after an error, so a victim seems to wait on nobody |
| An event of our own behind an asynchronous operation | NCCL's stream can only be reached through `wait`, which also releases the tensors that the operation is still using |
| The Flight Recorder's last completed number | Not built. It is a dump of every group at each look, in a format that changes between releases |
| `Work.get_future_result` | Chosen for asynchronous operations. PyTorch's watchdog fills in success, time-out or error. It holds no tensor and needs no CUDA call. It is up to 0.1 s late, against stall limits of seconds |
| An event on the caller's stream | Chosen for blocking operations and replays, which have no Work. It also fires after an abort, so the group's error is read after it, and `abort` itself is wrapped |

With `TORCH_NCCL_BLOCKING_WAIT` there is no watchdog, so no result ever comes. Only there is the `Work`
held, until the next sweep after its end.

## Captures

While one thread captures in the default mode, an event query from any other invalidates the graph.
Pausing our thread between `capture_begin` and `capture_end` would cover only the captures that
PyTorch's Python class makes, and needs a lock against a query that is already under way. CUDA has
a switch for this very case: a thread in relaxed mode may query. One call through `ctypes` sets it.

## Batches

A coalesced call or a replay ends as a whole. Take a ring of three, in which rank 2 hangs. Rank 0's
batch is a send to 1 and a receive from 2, and the send is long done. Publishing it first would make
rank 0 stuck in an operation that its peer completed, and so the culprit. Receives first fails in
the same way once there are two. So a batch over several channels is led by an operation that only
this rank enters, in a channel of all its peers. That claims too many waits and never too few, and
the chain still ends at the rank that waits on nobody.

## Which time-out the script passed

A group's own time-out cannot say whether the script chose it: 600 s may be NCCL's default or a
choice. But where none is passed, PyTorch hands on one of its two constants, the very object, so
an identity test tells them apart.

## Found on the way

- `torch.compile` compiled our kernel wherever a graph broke at an operation, with warnings that the
  script does not otherwise give. Our frames are now marked to be skipped.
- A rank's children inherit its assignment. One that made a process group of its own, as asynchronous
  checkpointing can, would have written over the rank's position. The first to communicate now
  locks the board.
- Each publication listed every open operation before cutting the list to 16, so its cost grew with
  how far the CPU ran ahead of the device.
- A step hint does not reset the count of operations, and the rules ignore it. With hints on rank 0
  alone, that rank was always "ahead" of its twins, and its hang was unattributed.

## Ten microseconds

The second watcher did the same for NCCL as for Gloo: a kernel in the dispatcher, a publication for
each operation, and a poll of each. Its floor was already over the target. On a backend that does
nothing, a call took 1.8 µs, and 12 with a Python kernel that only passed it on. Each argument is
converted on the way in and on the way out.

| Option | Why it lost, or won |
|---|---|
| A kernel in C++ | It must be built against each release of PyTorch, whose stable interface has no process groups. No wheel could hold it |
| PyTorch's own counters, from the Flight Recorder | Free, but one pair of numbers for a whole group, so sends to different peers cannot be told apart |
| NCCL's profiler plug-in, or a shim under its calls | A stable C interface that sees every caller. It may be the best in the end, but not a line of it can be tried without a GPU |
| Hide the kernel from Python's calls, by excluding its dispatch key | The key is the one that makes new tensors, as the backend does in some operations |
| Call the backend straight from Python | Chosen, for seven operations on ordinary tensors, with no mode or profiler on. That is nearly all that FSDP2 and the pipeline schedules call. What C++ issues, as DDP and functional collectives do, still meets the kernel and pays the 10 µs |

The rest came from a change of model. The tracker used to hear of an operation as it was enqueued,
and take it back if the device turned out not to have reached it. Now the script's thread only puts it
in a queue between two marks, and the tracker hears of it when the device has come to it. A sweep
reads a queue from its newest end, so a hundred operations that have ended cost one query, and
events are used again. Nothing is published but by a sweep, so a position can be 50 ms old.

That also mended a wrong answer that I found by reading. A stalled rank's own watchdog times out too,
and its operation then counted as failed, so the culprit looked like one more victim. An operation that
the device never came to now waits on nobody, whatever its watchdog says.

I tried to do with one event, taking each start as the end of the last. But the last operation before
a pause then never ends, and asking a stream whether it is idle would spoil a capture.

| For one blocking all-reduce, on an idle AMD EPYC (`experiments/watch_floor/`) | µs |
|---|---|
| All our Python, the sweeps included, with events and a backend that do nothing | 5.9, from 4.8 to 6.0 over three runs |
| The dispatcher, which it skips | −1.0 |
| Two events recorded, and CUDA asked for the stream and whether it captures | not measured |

So the target is met if those four calls take under 5 µs together, which is near what I expect of
them. `benchmarks/watch_cost.py` will tell. Keeping each operation's record from the garbage collector
gained 0.9 µs of that. The check that a tensor is ordinary is the dearest part that is left, at 1 µs.

## What has been checked

The figures at the top are the first watcher's. These paths have been checked against PyTorch's
source and CUDA's header, and against a stand-in stream that runs behind the CPU, on which a stall
and a hang in a ring each named their one host. They have not run on a GPU.
