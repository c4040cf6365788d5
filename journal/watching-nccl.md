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

With `TORCH_NCCL_BLOCKING_WAIT` there is no watchdog, so no result ever comes. There `wait` blocks as
Gloo's does, and Gloo's path is used.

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
- A rank's children inherit its seat. One that made a process group of its own, as asynchronous
  checkpointing can, would have written over the rank's position. The first to communicate now
  locks the board.
- Each publication listed every open operation before cutting the list to 16, so its cost grew with
  how far the CPU ran ahead of the device.
- A step hint does not reset the count of operations, and the rules ignore it. With hints on rank 0
  alone, that rank was always "ahead" of its twins, and its hang was unattributed.

## What has been checked

The figures at the top are the first watcher's. These paths have been checked against PyTorch's
source and CUDA's header, against stand-ins on the CPU, and for their names in PyTorch 2.11's CUDA
build. They have not run on a GPU, so their cost there is not known. On Gloo an operation costs what
it did: 39 to 57 µs against 36 to 66, where it takes 20 unwatched.
