# Making the step protocol survive skipped views and stale ranks

The base was settled: tag each buffer with its view, apply after a vote, regroup at once. Rejoining,
sitting out and full restarts were not, and they raised three problems. The first two were found on
paper, and the exhaustive model then confirmed each as a planted bug. The fuzzer found the third.

## Ranks that skip a view

Agents hand ranks only the latest view. Suppose view 1 drops a replica and view 2 admits another.
A rank that sees view 1 regroups in it. A rank that sees only view 2 regroups there, with other
members. Each waits for the other for ever.

| Option | Cost |
|---|---|
| Jump to any newer view while regrouping | A rank that has already finished the regroup must be called back, so one view can open in two ways, by vote or by regroup |
| Deliver every view in order | Every source of views, gossip included, needs a history |
| A view lists the replicas admitted since its regroup | One small field |

I took the third. Every rank can rebuild view 1 from view 2, so a regroup has one membership, and an
admission is only ever entered through the vote. Without it the model gets stuck within two changes.

## Ranks that miss their own sitting out

A rank can sleep through being sat out and admitted again, and wake in a later regroup believing that
it holds the state. Its stale claim can make the others discard a step that a dead rank has applied.

The coordinators admit only replicas that report `ready`, which should rule this out. But that rests
on a heartbeat being fresh, and I did not want safety to rest on that. My first idea was one number
in the claim: the last regroup entered. That is wrong, because the sleeper can enter a later regroup
that never completes, and so look current. A claim now lists every regroup entered since the last one
completed. The model admits replicas at any moment, ready or not. With the filter removed it forks
with three replicas and three changes.

Reducing claims as a set union keeps this simple. Nearly all ranks make one of two or three claims,
so the result is tiny, and the decision is one pure function of it.

## A zombie that reaches the checkpoint store first

At first only the writing replica showed each view to the store. The fuzzer found runs in which that
replica was the dead one, the zombie's save was accepted, and the write-once rule then kept its bytes
while the honest writer reported success.

Showing the view from more replicas narrows the window but cannot close it. Letting an honest writer
overwrite would make checkpoints mutable. So a save now succeeds only if the store ends up holding
exactly its data. The worst a zombie can do is cost one checkpoint.

## The model

A state holds interned snapshots of the production core, and transitions are memoised, so the search
is over small tuples. The first version spent most of its states interleaving a dead lineage with its
successor. Dropping the old lineage at a full restart, and keeping only its forgeries, took two
replicas, two steps and two changes from 234,762 states to 31,786. With more caching, that went from
23 s to 1.2 s.

I expected the no-tags bug to fork with two one-stage replicas. It does not: a rank cannot prepare the
redone step until its twin has discarded too. It takes two stages, which share no gradient reduction.

## One catch-up for both kinds of rank

Simulated and real ranks each had a donor and a follower, and they had drifted. The real follower
waited `resync_s`, by default 15 minutes under `firstfault run`, for a donor that had accepted and then gone
quiet. Only the simulated one connected ahead. Pieces and tickets, where the one real bug had been,
were never fuzzed.

A generator that takes the state as it goes would have held the protocol's lock while hashing
gigabytes. So the cores only say what is owed and what has arrived, and the two slow functions stand
apart. The toy state is padded to three pieces. The same 1,500 fuzzed runs gave the same result
before and after.

## The simulated rank is a generator

Written as a state machine, a step with pipelining, holds and hangs needs a program counter and a case
for each place that it can stop. As a generator it reads like a training script, and abandoning a view
is dropping the generator. It cannot be copied, which is why the model drives the protocol core only.

With tensor groups of 8, 16 stages and 24 replicas, a rank's step costs 19 events and 180 µs, the
test network's own queue included; a regroup costs 87 µs a rank (one run, one core of a shared
machine). Tensor groups inside one host use a star: 14 messages an all-reduce in place of 56, and
there is no path between them to break.

## Trees that keep their shape

The first trees were built over the list of members. On loopback that was free. On real machines, with
24,576 rank processes, TLS and 2 s steps, the step at a rejoin took 3.5 s, and a regroup cost about
0.9 s extra. The likely cause: dropping one replica shifts every later one's index, so thousands of
ranks get a new parent, and each shakes hands on the step's path. Now the tree is over all replicas
and goes round the missing. Losing a leaf needs no new connection, and an inner replica at most 16 for
each shard. A joiner connects while it waits to be admitted.

The same run took over 3 s for each checkpoint step, as writers waited for their files. The vote
already says when a checkpoint is complete, so simulated ranks now write in the background.

On the same machines afterwards, the pause at a rejoin was at most 0.17 s in 16 incidents, and a
checkpoint step took at most 0.2 s longer than any other.

## The rules in 0.4.0

The [manual](../docs/recovery.md) gives what a user needs. These are the details that it leaves out.

No coordinator takes part in a step. `rank/driver/core.py` states the invariants.

1. Each rank computes its gradient, and keeps it until the step is decided.
2. Twins sum copies of their gradients.
3. All ranks of the view vote over a tree. The vote passes only if all of them hold the sum, and `reduce()` then returns.
4. The script applies the step. Only applied state is saved or sent to a joiner.

When a replica is dropped, only the groups across replicas form again, in the background. If any rank has decided the step in flight, or all hold its sum, all decide it. Otherwise they sum their kept gradients again. So no survivor repeats a pass, and no two ranks apply different steps. If a connection between sound replicas is reset, the groups form again after 2 s. A second reset in that step waits for the stall limit.

No replica is admitted while probes fail between it and the others. A replacement first warms up by itself, and is then admitted at a step boundary. It streams the state from up to four twins, weights first, and runs that step while the optimizer's state arrives. If another replica leaves or returns before the joiner has the state, the others finish their step without the joiner, and it copies at the next boundary. A replica that sat out and missed no step returns at once, unless all the others already wait to reduce.

Every message names its sender's generation. Ranks and the checkpoint folder refuse a generation that a plan has replaced, once any member has heard of that plan from its agent or from a new rank. So a replica that could still train, such as a slow or evicted one, is first taken out of the view by a `Withdraw` record, and gets its plan once its own agent or a twin's holds that view. The step in flight keeps the replaced replica's gradient if every survivor holds its sum, since that replica may already have applied and saved it.
