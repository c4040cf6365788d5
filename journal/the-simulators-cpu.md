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

**Missed again: 8% less.** The main job was cut to 53 s and its first fault, so that it is nearly all storm. It ran three times in turns on a 32-core machine with nothing else to do. The later code has other work in it too.

| CPU s | Agents | Ranks | Coordinators | All | Its five steps, in sum |
|---|---|---|---|---|---|
| `49d16993` | 959, 1,035, 1,095 | 409, 399, 458 | 456, 447, 508 | 1,837, 1,895, 2,075 | 61.9, 60.3, 63.2 |
| `984c122b` | 910, 968, 879 | 414, 463, 412 | 401, 448, 375 | 1,739, 1,891, 1,678 | 58.1, 60.0, 55.9 |

The ranges overlap, and the ranks gained nothing that this can show. One machine is still overloaded in a storm, so its steps are still late.

The slice hides whatever grows with the job. So the question for one borrowed 32-core machine was where a pack of the whole job spends its CPU. That machine lost a third of its time to its neighbours.
The old code took 9,130 s there and **failed** `deadline`, with a dead host named after 106 s. The run of the new code was as overloaded, and was stopped half way. The profiles were of use all the same.

### The floor

| A second of one agent has | Count | Least, µs |
|---|---|---|
| Looks at eight boards, and heartbeats | 2 | 500, measured below |
| Writes to sockets | 10, and 6.5 more in a storm | About 15 each, estimated |
| Acknowledgements, each a wake-up | 6.5 in a storm | About 30 each, estimated |
| Looks at logs that had not changed | 4.5; now 0.8 | |

That is about 0.7 ms in the calm, against 1.6 ms on the slice. A rank's step has 31 messages, 12 timers and 12 to 17 publications, in 1.2 ms.

`experiments/packing/warm_and_cold.py` runs the agent's core alone, with no socket and no sleep. One agent's heartbeat took 334 µs before and 251 µs after. With 128 taking turns it took 405 µs, and in the slice about 750. So a third is the interpreter, a fifth is
waiting for memory, and the rest is the shell, the kernel and waking from idle. That is why no single cure has worked. On a machine of the cluster, 65% of an agent's samples were in Python, 19% in the kernel and 3% in TLS.

### What was tried

Each row is one run of the slice, in cores during its calm step, on a busy machine. The agents' changes were timed only together, and so were the ranks'.

| Change | Agents | Ranks | Kept |
|---|---|---|---|
| None | 0.292 | 0.147 | |
| Agents: addresses parsed once, ranks' logs polled every 30 s and not 2 (the kernel tells of each write), no sets built for probes and traffic that it has not got, a cheaper guard around each input. Ranks: one timer for a millisecond, one publication a pass, and no turn for a chunk that ends no wait | 0.255 | 0.139 | Yes |
| Those, under Debian's Python, which is built with profiles | 0.238 | 0.130 | Not ours to keep |
| Those, with agents' timers on a grid of 100 ms | 0.211 | | No. It would make every detection later |

Only a large job with standbys showed one more: at each step, each rank hashed the job's 16,384 hosts to look in a cache, and sorted and filtered 1,024 members. Those were 5% of a rank's time under a profiler, with only 128 hosts to hash.

### What stands in the way

- **Lateness feeds itself.** On the overloaded machine, about 45% of an agent's time went to asks, pings and handshakes about hosts that were only late. With CPU to spare those hardly show.
- **The rest is flat, and is the product's own evidence:** two `Rhythm`s and some fifty calls for each rank at each heartbeat. Half of that needs those rewritten as one pass over arrays, or in C, which we did not do while they are still being mended.

What the cluster needed was not less CPU but [less lateness](a-packs-turns.md), and that could be had without it.
