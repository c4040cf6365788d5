# Owning less of PyTorch

Of 59 fresh loops, 25 failed. Most failed where firstfault did PyTorch's job in a way of its own: it
rebuilt gradients (without their strides), re-encoded state (with sorted keys), stepped the optimizer,
made its own process groups, and searched the heap for mistakes. Each failure had been met with a guard,
and the guards had begun to refuse sound loops. So the oracle became DDP, and the question for each
piece was whether PyTorch could do it instead.

| Was ours | Is now | What that ended |
|---|---|---|
| Stepping the optimizer | The loop's, after `reduce()` | Refusals of scalers, wrappers and foreign schedulers; replay of updates |
| Groups inside a replica | An ordinary default world | Refusals of FSDP2, pipelines and half the collectives; unwatched operations |
| A MessagePack codec | A pickle with the tensors taken out | Lost key order and strides; a second copy of the state |
| New gradient tensors | A copy back into the script's own | Wrong weights under a fused optimizer |
| A heap search, and a check of integers | Digests | Two false refusals, and every silent difference |

## Where the state is defined

The first idea was "as the block ends". But loops change state after the block (patience, a plateau
scheduler), so a checkpoint or a copy taken there loses that line. It is now the top of the next
attempt. Digests are taken in `reduce()` and leave out buffers, which differ until the reduction.

`torch.save` was the obvious format, but it cannot read into tensors that exist, and its weights-only
loader takes neither NumPy's generator state nor a `defaultdict`. The standard `Unpickler` with a list
of allowed names does both, and honours `add_safe_globals`.

## A joiner must run the step again

The driver lets a joiner wait in whatever `reduce()` it is in, copy the state, and apply the others'
average. Nobody then waits for it. I built that first, and 167 of 168 generated loops agreed with DDP
bit for bit. It is still wrong. A loop that picks its optimizer by `step.number % 2` does so before
`reduce()`, by a stale number. The joiner steps the wrong one, differs, is healed in the next stale
attempt, and so on for ever. That was found on paper, while writing the manual's rule for GANs. The
attempt also looked committed although its loss was noise and its sample unused.

| Option | Why it lost, or won |
|---|---|
| Apply in the stale attempt | Wrong, as above |
| The same, and run again only after a digest differs | The digest rides with the next gradient, so one wrong gradient is averaged in first |
| The same, for automatic loops only | Two meanings of `committed`, and the lines after the block still see a noise loss |
| Drop the attempt with `Interrupted`, and run again | A new process would reach the lines after the block with the block's variables unset |
| Warm up with one whole attempt, copy at the top of a step, and run it with the others | Chosen. `committed` always means that the batch counted |

The price was that survivors waited for the whole copy. They now wait [only for the weights](a-rejoin-without-a-pause.md).

A replica's collectives cannot be interrupted, so all its ranks must run again or none. They agree
through one `compare_set` on the replica's store.

## A loader that is a generator

`load_state_dict` does not reach a generator's local cursor, so a warm-up would skip a sample at each
rejoin. Twins therefore keep each replica's last two own states, and a new process starts from the
earlier. The warm-up then reads the batch that was already used, and ends exactly in place.

## Clipping before the average

Version counters fail both ways. Comparing norms across twins refuses a sum over a replica's ranks,
which sequence parallelism needs. What marks clipping by norm is that the gradient is *scaled*, by a
factor that differs between twins. Sixty-four elements of sixteen parameters show that, cheaply enough
for every step. Making it right would need a hook in `clip_grad_norm_`, which scripts import by name.
The refusal comes only when clipping first bites, but until then the training is DDP's exactly.

## Phases

A new process runs the lines between ended phases again. Loading the state first applied a cut of the
rate twice. Loading it only in the live loop gives an export before that untrained weights. So a
checkpoint is loaded at `track`, and again in the live loop if the digest has changed.

No load can make `torch.save("epoch-1.pt")` write epoch 1's weights. `job.phases` skips such lines. For
scripts that do not use it, `torch.save` leaves existing files alone while ended phases are passed.
That is one wrapper for one function, which I would rather not have, but the alternative was to lose
files by default.

## The status of an exit

I meant to delete the wrapper round `sys.exit`. But the released manual promises a checkpoint on
`sys.exit(0)`, and between two steps nothing else shows the status. The wrapper now exists only while a
loop is open, and only says "certainly 0". Anything unknown, such as `raise SystemExit(...)`, saves nothing.

## An iterator that does not follow its object

A replica that sits out has read a batch that will not count, so its `own` objects are loaded back. A
generator with a local cursor went on regardless, and that batch was skipped.

| Option | Why it lost, or won |
|---|---|
| Always make a new iterator after the load | Many an `__iter__` starts its object afresh, which would repeat half an epoch |
| Hand out the remembered items again | A script may have changed them in place |
| Restart the replica whenever the state after the next attempt differs | A running loss in `own=` differs too, so sound loops would pay a restart for each pause |
| Try the old iterator, and make a new one if its item leaves another state than before | Chosen. It is right for both kinds |

A generator that the script made from a plain function cannot be reached. For that alone, the third
option applies: it costs a restart, and skips nothing.

## A scheduler that is not tracked

The plan was to refuse a rate that changes while no tracked state accounts for it. But a rate set from
`step.number`, one that is multiplied in place, and timm's schedulers all look the same from outside, and
all are sound. Giving one replica a spare attempt at the start would show any untracked count, but a job
with no fault must train as under DDP. So such a scheduler is made right instead: the numbers that have
changed, in an object that holds a tracked optimizer and no model, are part of the setup. The heap is
searched once for each loop (26 ms), and never to refuse. A count in a plain variable is still found only at a
swap.
