# A rejoin that does not hold the others up

A joiner copied the whole state and then ran the step, so survivors waited for the copy: 1.7 s at 1.56 GB,
where torchft's waited 0.6. Simulated ranks added zeros and paid nothing, so the two shells also differed.

## What the joiner does in the step that it copies

The next step's weights exist only once this step is applied. So either somebody waits for the weights,
or the joiner applies one step to which it gives nothing. There is no third way.

| Option | Why it lost, or won |
|---|---|
| Run the block beside the copy, on torn weights, and add zeros | Nobody waits. But the lines after the block change shared state, so the attempt must be `committed`, and then every loop that counts its samples or logs its loss there sees a batch twice and a loss that is noise |
| The same, not `committed`, and copy what differs a step later | Two copies, and a loop that clamps its weights after the block falls back to a whole pass of waiting |
| Hold each layer's forward pass until its weights are there | A weight that is used outside its module, as a tied one is, would be read too soon, and nothing would show it |
| Weights first, and the optimizers' state during the passes | Chosen. The joiner is late by a third of the copy under Adam, or a seventh with master weights. Its gradient counts |

In the published 9 s trace, healthy replicas end their backward passes up to 4.6 s apart, so a start that
is 0.12 s late would mostly delay nobody. All but the last were rejected on paper.

This option had been rejected once, since some optimizers read their state before the passes. While it
arrives, `optimizer.state` is now a mapping that waits.

## Where the pause really was

With that built, the pause was still 0.9 s, and once 3.8. One run each, on a shared machine:

| Cause | Cost | Cure | After |
|---|---|---|---|
| The joiner's first backward pass touched new memory | 0.3 to 2.5 s | Make and free room for the gradients after the warm-up | 0.01 s |
| So did its buckets | up to 0.9 s | Touch them on a thread during the warm-up | none |
| Digests ran no faster on eight threads than on one | 0.13 s, twice | Call no operator for each piece. Each hands over the interpreter's lock | 0.03 s |
| The weights, over two streams from each donor, for the same reason | 0.22 s | The same, and four streams | 0.14 s |

I had blamed the cipher and the hash. Alone, they reach 20 and 50 GB/s on eight threads. A first touch of
memory ran at 1 GB/s in this virtual machine, and huge pages were slower still.

Telling glibc to keep freed memory *before* the warm-up made things worse: the peak rose by 0.55 GiB. The
first pass's gradients lie between other first allocations, and an aligned request cannot reuse a hole of
exactly its own size.

## Why the replica is back later than torchft's

At 1.56 GB it is back after 10.0 s (9.1 to 10.6, four runs), and torchft's after 9.1 (8.1 to 9.6) in the same
runs on a quiet machine. One rejoin on a busy machine, which took 11.9 s:

| Part | s | torchft |
|---|---|---|
| The kernel frees the dead process's 3 GB before its parent hears | 0.4 | The benchmark starts its replacement at the instant of the kill |
| The verdict, the plan and the launch | 0.8 | The same |
| `import torch` 1.9, building the model 0.7, and the optimizer's import of `torch._dynamo` 1.3 | 3.9 | As ours |
| Importing firstfault, joining and tracking | 0.55 | Its own import |
| The warm-up, and room for the gradients | 2.45 | One step in which it copies the state and does not count |
| The wait for a step's boundary | 0.8 | As ours |
| The weights, and the first step that counts | 2.9 | One step |

So the two do the same two steps, and the gap is the first two rows. The verdict waits for half a second to see
whether other ranks die with this one, which is what keeps a job-wide kill from being blamed on one host.

| Option | Worth | Why it is not shipped |
|---|---|---|
| Touch the gradients' room on a thread, while the joiner waits for the boundary | 0.35 s on paper | Built as `8815132`, and taken out. Five alternating runs gave 10.1 s (9.4 to 11.2). In three, the survivors' pause was 0.4 to 0.7 s in place of 0.2, and the peak 3.3 to 3.4 GiB in place of 3.0. Without it, four more runs gave 9.9 s, pauses of 0.05 to 0.3 s, and 2.95 to 3.18 GiB |
| A spare that has already imported torch | 3.2 s, which would win the row | Not built. A script that sets `OMP_NUM_THREADS` or `MKL_CBWR` before its imports would compute otherwise on a spare than on its twins. An agent also finds a rank again by the variables that it was started with. torchft would gain the same |
| Skip the warm-up if the twins' own first attempt was quick | 2 s | On a GPU it never is, so the second path would serve only this benchmark |

## Why survivors still wait

We looked again, on paper, for a rejoin that nobody waits for. A joiner's load can take any time, since it runs the script's code. For twins
to train on meanwhile, the joiner must then catch up, and so take steps faster than they do. It cannot: an update is the script's own block,
passes and all. Only under a global batch could it run an empty block with a mean that its twins had kept, at one gradient's memory for each
step that it lags.

An unreleased design hid just the weights' transit: the joiner ran one step on old weights, and was a witness in the next. On two real replicas
with 1 GB of weights, the pause fell from 0.52 and 0.67 s to 0.38 and 0.23. It was off under a global batch, cost one more replica-step, and
still waited for the load. It is not ported.
