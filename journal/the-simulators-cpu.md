# The simulator's CPU

## The problem

The main job takes about 8,200 CPU seconds on one machine, whose queueing then hides the product's own times. The aim was to halve
that, with the same faults, storms, sockets and disks. **It was missed: the changes below take off about 8% of agents' and ranks' CPU, by a slice.**

## The slice

Eight replicas ran for 42 s on three cores, with one dead GPU and its storm: 1,024 ranks in one pack and 144 agents in another, as a pack
of the full job has. Each agent's turns for bulk batches were as far apart as in the full job. Each row is one run, beside other work. Runs of
the same code differed by up to 6% for agents and 3% for ranks, so the smaller gains are within the noise.

Scaled to the full job, agents take 4,200 s, at 3.3 ms a second each, and ranks 2,100 s. With the coordinators' 1,800 s on the cluster, that is
the whole. So the overload of one machine adds little, which we had not expected.

| Change, each on top of those kept | Agents, s | Ranks, s | Five deciders, s | Kept |
|---|---|---|---|---|
| None | 19.9 | 8.9 | 9.9 | |
| Agents' timers on a grid of 25 ms, so that they run together on warm caches | 19.4 | 9.0 | 9.9 | No. It makes every agent later |
| A pack's ranks publish together, at most 0.5% of a step late; a rank's next wake is worked out once | 20.1 | 7.9 | 10.1 | Yes |
| The deciders' own changes | 19.6 | 7.7 | 9.0 | Yes |
| `Timing` keeps its periods | 18.7 | 7.8 | 8.3 | Yes |
| Eleven modules of the agent's core and four of the rank compiled by mypyc, at `-O1` | 18.4 | 8.0 | 9.3 | No |

Huge pages for the packs' heaps gained nothing either: 13.9 and 8.7 s against 13.4 and 8.5 s, in a pair of overloaded runs side by side.

One change shows only when storms overlap, as they do with a fault every three steps. [Bulk lines are gathered by epoch](where-the-time-goes.md),
which took 131,072 ranks from 5.4 to 1.6 million batches, and each gateway from 0.24 to 0.13 of a core.

## What stands in the way

The profile is flat. No line of the agent has over 1.5%, but the write to a socket with 7%. A heartbeat takes about 1.2 ms: 19% of the
agent goes on reading eight ranks' boards and their stillness, 16% on making the heartbeat, 11% on five writes, 11% on what comes back, and 8%
on the storm's lines. We guessed at cold caches, and then at the interpreter. The grid and huge pages speak against the first, and the compiler
against the second, though it could not compile the classes that hold the data. We did not find the cause.

A rank's step takes 1.9 ms, of which the real driver has about a seventh. The rest is its passes' operations, each a real message among eight ranks.

So half needs less work, and not quicker work: one `Rhythm` for a rank where there are two, a heartbeat to fewer than all five coordinators, or one
simulated process for a host's eight ranks. The first two change the product's evidence, and the third would no longer test its ranks apart.

A slice twice as large saturated the three cores, and so did two slices side by side. Deciders then took at least three times their usual CPU for the rest of the
run, and a dead GPU was named after 7 s. So lateness still feeds itself, through probes and reports.

## The second attempt

The slice hides whatever grows with the job. So the question for one borrowed 32-core machine is: where does the CPU of a pack of the whole main job go, and what do the changes below take off it?
