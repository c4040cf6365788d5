# Summing gradients during the backward pass

DDP knows which backward pass is the last, because the script says so with `no_sync`, and the lines after
it see the average. Here a loop may run any number of passes, and scale or mask its gradients, before
`reduce()`. Twins must also make the same calls in the same order, though one may lack a gradient.

| Option | Why it lost, or won |
|---|---|
| Have the script mark its last pass | Loops that follow the released manual would get no overlap, and a wrong mark would train wrongly |
| Send at each hook, and trust version counters | `grad.data.div_(n)` changes no version |
| Agree on each bucket as it becomes ready | A round trip for each, and the backward pass would wait |
| Guess from the step before, check by a hash in `reduce()`, and sum again what changed | Chosen. A wrong guess costs one more sum, and never a wrong mean |
| Carry the guess into a new group | Not built. A stale joiner could follow another plan, and it would gain under 0.1 s for each regroup |

## What it gains

Three replicas with 1.56 GB of state and no idling, on a quiet machine (`experiments/pytorch/step_variants.py`):
0.622 and 0.616 s a step, against 0.605 and 0.697 without the overlap. That is within the noise. I had expected
0.14 s. On CPUs the hook's own copy and hash (0.1 s) lengthen the backward pass, which without the overlap are
done on eight threads, and the sums compete with it for the same memory. The overlap is for a real network.

The lead over DDP (1.60 against 1.74 s with 1 s of idling) is therefore not the overlap's. Gloo has four lanes here.

## The limit

That machine copies 25 GB/s, carries 10 GB/s over loopback and encrypts 13 GB/s, on eight threads
(`experiments/pytorch/limits.py`).

| Work | Bytes | Limit | Measured |
|---|---|---|---|
| The sums of three ranks | 2.1 GB over loopback | 0.20 s | 0.24 s, with no overlap and the buckets' filling |
| Copying the means back | 1.6 GB | 0.06 s | 0.03 s, on eight threads for each rank |
| A joiner's weights | 0.52 GB over loopback, sealed and opened | 0.13 s in turn; 0.05 s if the three overlapped fully | 0.14 s |

Each tensor costs about 45 µs more than under DDP, and each step 4 ms more, for the report and the vote.

## Memory

State, own gradients, their sum and PyTorch come to 2.74 GiB, which is torchft's peak. So keeping the gradient
until the vote allows a tie at best. The peak is 3.0, because glibc cannot reuse the hole that a gradient
leaves for the next aligned one of the same size. DDP is 0.4 above its own floor too.

| Tried, one run each on a shared machine | Step, s | Peak of three ranks, GiB |
|---|---|---|
| As shipped | 0.59 | 2.83 to 3.09 |
| Move each new gradient into a kept tensor | 0.67 | 3.03 to 3.30 |
| Never trim the heap | 0.53 | 2.90 to 3.02 |

The last would change the allocator of a healthy script, so only a joiner gets it.

## A side effect

A bucket holds the parameters that have had a gradient in this group. So a step that is run again after a
rollback can round differently, as under DDP, which also rebuilds its buckets. Twins always get the same bits.

## The two rows that cannot be met

**Memory.** Before the heap has any holes, in a rank's first two steps, the peak is 2.765 GiB. torchft's is 2.737 in
every run. A rank that must never repeat a pass needs its whole gradient until the vote, and the whole sum at it, so
no allocator could bring it under. Turning off glibc's thread cache gave 2.89 and 2.95 GiB against 2.95 and 3.00, and
turning off its fast bins too gave 3.7, one run of two ranks each. Neither was kept.

**A small step.** With 1 MB of state, a step costs 4 ms more than DDP's, so it is within 5% only if it lasts 80 ms.
The profile is flat. Of the training thread's time, 13 published positions take 14%, three walks over the parameters
6%, and the checksums and the clipping probes 4% each. The rest of the gap is the vote's round trip.
