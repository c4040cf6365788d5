# Leaving a Gloo group at once

A survivor must stop waiting the moment that a view arrives. Under torchft with one time-out for
everything, the stall after a kill is that time-out. A Gloo call blocks until it ends, and so does
connecting a group or closing one.

| Option | Why not |
|---|---|
| A short Gloo time-out | It is the trade that we want to be rid of, and it would end long sections |
| Futures with callbacks | Connecting and closing would still block |
| Tensors over our own connections | Real jobs use Gloo or NCCL, and a collective in Python is slow |

So each group has a thread, which works on copies, and the training thread walks away from it. The
price is a copy in, a copy out and a thread hop for each call. The first two options were rejected on paper, not built.

Gloo also needs a store to connect through. A TCPStore on rank 0 dies with rank 0, and one in the
coordinator would put it on the recovery path twice. A small `Store` subclass sends each key to the
group's members over the ranks' fenced connections. A zombie then cannot learn the new addresses.

## Where the stall goes

I expected reconnecting Gloo to dominate, and was about to share one device among the groups. A trace
of two kills, on a loaded machine, said otherwise:

| Part | ms |
|---|---|
| From the signal until a survivor sees the closed socket | about 45 |
| From then until the view arrives | 26 to 36 |
| The regroup | 4 |
| Redoing the step, which hides the reconnect | about 60 |

A later trace, with TLS, gave 41 to 68 ms for the kernel to take the killed process apart, 43 ms to
the ruling (40 of them the decider's wait for the neighbours' positions), 5 ms to deliver it, and the
redo. Only the redo is the ranks' own, and it grows with the step.

## Keeping the gradient

A replica's own gradient depends on the state and its batch, not on who else takes part. So a
survivor that has finished its backward pass has nothing to compute again.

| Option | Why it lost, or won |
|---|---|
| Each rank decides alone | One stage would skip the redo while its neighbour waited for its activations |
| Each replica decides | All wait for the slowest, so one redo costs as much as all |
| Leave surviving replicas running through a regroup | It would also save a pipeline that is caught midway, but the regroup would have to run beside the step. That is another protocol to model |
| All or none, agreed in one more reduction | Chosen. The protocol still discards and redoes; only the source of the local gradient changes |

The lost replica's batch then has to wait for the next step, so the state lists skipped batches. A
block that read `members` or averaged early may have baked the old membership in, and is redone.
The stall after a kill, on a 60 ms step, went from 132 ms (98 to 159, 8 runs) to the figure in
[a later entry](searches-and-batches.md#stalls-and-pauses-beside-torchft).

## The cost of a healthy step

A profile of a 60 ms step put the vote at 1.4 ms, and the lane, the flat copy and the bookkeeping at
0.2 to 0.4 ms of CPU each. Three things were waste. Gradients were flattened twice. The training
thread was woken only to pass votes on; without that the vote takes 1.0 ms. And asyncio sets
`TCP_NODELAY` only on sockets made with an explicit protocol, which ours are not. uvloop always sets
it, but crashed one run in three at exit, until its loop was stopped before the interpreter.

## Twins that differed

Reading the code against PyTorch's source found ways for replicas to drift with no error.

- `Optimizer.load_state_dict` casts state to the parameter's dtype, and a whole copy was checked
  before loading. NAdam on bfloat16 would have rejoined with rounded state.
- A step that the regroup applied was applied after the script's next lines, which might have
  changed the learning rate. Leaving the block now waits for the regroup.
- Unequal seeds, a stray `optimizer.step()` and a parameter unfrozen late each forked the twins.

MessagePack also holds at most 4 GiB in one value, so a larger shard could not have been copied.

## Tuning torchft

With every time-out equal, torchft's stall after a kill is about that time-out, and ours is about a tenth
of it even at 1 s. That flatters us. With a 0.1 s join time-out and 0.25 s heartbeats, it recovers
from a kill in about 0.24 s, so both are reported. That tuning does nothing for `SIGSTOP`, where the
all-reduce itself has to time out. Our 1 s there is the time that a stall must settle before sitting out.

## Mistakes on the way

- `dist.recv` looks its group up in a private table, so a `ProcessGroup` subclass has to register there.
- A donor copies its state on another thread. If it is sat out meanwhile, its own catch-up could tear
  that copy, under a valid digest. One lock on the state now covers both. Reading found this; no test did.
- Connections repeat recent messages when they open, and a donor answered a repeated request afresh, one
  step later. The follower then joined pieces of two transfers, and died decoding them. It showed once in
  about 70 random kills and stops. A donor now answers each request once.
- A follower first waited half of `resync_s` for any donor. That is minutes for a real job, and the donor
  may be a joiner that never answers. A donor now accepts at once, and only then gets the long wait.
