# The group across replicas

It has to form, reduce and be given up while the script computes. The interface is those three, with a
gather and a broadcast, and Gloo and NCCL lie behind it. All figures here are single runs on a shared
32-core machine (load 20 to 60), with three replicas of 130 million parameters.

## Where a healthy step went

With no idling, a step took 1,406 ms against DDP's 880. I expected the two copies of the gradient to be
the cause. They were 84 and 83 ms. The reduction was 640 ms: each rank moves 690 MB each way, and one
thread does all of a Gloo group's I/O, at about 1.1 GB/s. DDP has the same limit, and hides part of it
behind the backward pass.

| Option | Result |
|---|---|
| Four Gloo groups, which take the buckets in turn | Chosen. Averaging fell from 819 to 321 ms, and the step to 880 |
| One group with four devices | Gloo then connects them one after another, each through the store, and the driver carries one card. So the extra groups form through the first |
| Overlap with the backward pass | [Built later](overlapping-the-reduction.md). The last backward pass is known only at `reduce()`, and so is any change to a gradient after it. It could hide at most that pass, 140 ms here |
| Leave the gradients as views of the bucket | Not built. It would save 63 ms, but a script that keeps a gradient would see it overwritten |

DDP can be given more threads too, with `GLOO_SOCKET_IFNAME=lo,lo,lo,lo`. The manual has that row.

## Copying the state

Python's `ssl` handles each 16 kB record itself, and takes the interpreter's lock for each, beside a
training thread. That was rejected on paper. AES-GCM on 4 MB pieces measured 7.4 GB/s a thread and 23
on four, with the lock released. So the key goes over the ranks' TLS connections, and the bytes over
plain sockets. At load 60, a rejoin's 1.56 GB took about 1 s from two donors, loading 0.09 s, and the
joiner's digest 0.16 s.

`Tensor.numpy()` was the obvious way to a tensor's bytes. It marks the storage as not resizable for
good, which broke fake quantisation in a healthy job. `ctypes` does not.

## NCCL is off

No GPU could be had while it was written, or since. It follows what earlier trials of plain NCCL
showed: an aborted operation looks successful, a peer that stops while a communicator forms hangs the
rest, and an abort takes half a second. A default must be known to be safe, so `reduce_over="nccl"` is
a switch until `tests/gpu` has passed. What it gains is the two trips through host memory, and the
network's full speed; neither is measured.

In its place there is a stand-in with those habits, whose kernels spin for a missing peer and leave
NaN when they are aborted. The example recovers across it from a kill, a stop and a hang, in a pass, a
reduction and a rejoin, and from a kill and a stop while the communicator forms. That and a reading
of PyTorch's source found these:

- **The communicator formed on a thread apart**, so that a group counted as formed before it could be
  used. A reduction then waited for it while its rank looked busy, and so hung. It now forms on the
  group's thread. NCCL also connects at the first operation, on the script's thread, unless
  `NCCL_RUNTIME_CONNECT` is 0.
- **PyTorch's watchdog sleeps for a minute after an error**, to leave time for a dump, and holds the
  lock that each launch takes. With one sum a step that did not matter. With buckets, a survivor
  would launch the next just after its twin's death, and lose that minute. An abort does not wake it.
- **A new stream for each group** would soon be one of the script's, since PyTorch deals 32 in turn.

## An early sum can hold the script

On Gloo a sum that waits for a late twin costs nothing. On a GPU it is a kernel, and whoever waits
for the whole device waits for it: `reduce()`, the script's own `synchronize()`, or the first load of
any kernel. So when one twin hangs in its passes, the others stop in theirs, at the same point. On the
stand-in, with three replicas of one rank, nobody sat out and the verdict was `unattributed`.

| Option | Why it lost, or won |
|---|---|
| No early sums on NCCL | It gives up the overlap where it matters most |
| `reduce()` waits only for the script's streams | Those cannot be listed, and the script's own waits remain |
| Launch from the group's thread, once a Gloo barrier shows that every twin is ready | No kernel would ever spin. But ranks would then order these kernels and their replica's own differently, which can deadlock where streams share a hardware queue, as under Megatron's `CUDA_DEVICE_MAX_CONNECTIONS=1`. Not built |
| Show the wait | Chosen. A rank that has been still for 0.25 s while its device is in a sum is shown as if it had come to `reduce()`. The hung twin then sat out after 1.8 s, and was named |

I first tested this on the pipeline, where it passed with the change turned off: the survivor's stages
had got further among themselves, which was enough to show who was behind.

The time spent computing ends when the current stream has drained, and not the whole device. Otherwise
every twin would seem as slow as the slowest, and no slow host could be named.

The stand-in also showed a joiner whose process lives but whose communicator never forms. All twins
were then inside one operation, so the verdict was ambiguous, and the whole job was restarted. Such a
joiner now sits out, since the others formed a group without it a step before.
