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
| Overlap with the backward pass | Not built. The last backward pass is known only at `reduce()`, and so is any change to a gradient after it. It could hide at most that pass, 140 ms here |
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

No GPU could be had while it was written. It follows what earlier trials of plain NCCL showed: an
aborted operation looks successful, a peer that stops while a communicator forms hangs the rest, and an
abort takes half a second. Its threads are tested against stand-ins. A default must be known to be
safe, so `reduce_over="nccl"` is a switch until `tests/gpu` has passed. What it gains is the two
trips through host memory, and the network's full speed; neither is measured.
