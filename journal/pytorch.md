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
price is a copy in, a copy out and a thread hop for each call. With the vote, that is about 3 ms on
a 60 ms step, the same as torchft adds. The first two options were rejected on paper, not built.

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

Nothing there was worth more machinery. The results are in docs/pytorch.md.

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
