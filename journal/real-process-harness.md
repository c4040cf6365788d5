# The real-process harness

All figures are single runs on one shared 32-core machine, with other work running beside them.

## One history, one checker

Real and virtual runs record the same observations, and `outcome.json` is a function of the scenario
and that history. The alternative, asking coordinators what happened, would let a wrong coordinator
vouch for itself. The price is size: the full job's history is 92 MB, mostly one receipt (stream,
range, CRC) for each acknowledged batch and one for each batch read back.

## A power loss is SIGSTOP

`SIGKILL` closes a process's sockets, so peers get resets and probes get "port unreachable". Both
are evidence that a host with no power never gives, and the rules would have had an easy time. So
the harness stops the processes, and kills them only when the power returns.

## Who cleans up

A stopped process cannot notice that its pipe has closed, and a harness that is killed runs no
`finally`. So every process is a child of one fork server in a session of its own, which kills
their process groups when its socket to the harness closes. It also sends every signal, since only
the parent knows that a process id has not been reused. A test freezes a host and a coordinator,
then kills the harness.

## A loopback address for each run

Ranks must find each other before they exist, so their ports are computed. Reserving a thousand
free ports races with any other run. Each run instead takes a random address in 127/8 and counts
ports up from 10000, which is also how a run on several machines works.

## Packing: agents apart from ranks

The first packing put each host's agent and ranks in one event loop. On the full job (a GPU dies
1 s into a 2 s step, 2.4 million events follow):

| Packing | Survivors' lost time | Load average at the start |
|---|---|---|
| 24 processes, agents with their ranks | 4.75 s | 44 |
| 24 for ranks and 24 for agents | 2.44 s | 28 |

The load differed, so the table overstates the gain. The reason for the change is structural: a
step is dozens of dependent hops, and each waited for a turn of a loop that 128 agents were filling
with the storm. No real rank waits for its agent.

What remains of the 2.44 s is 0.13 s to the verdict, 1.05 s of step redone, and 1.26 s of
queueing in the simulator. Ranks adopted the new view evenly over 0.07 to 0.81 s, which is 128 agents
taking their turns on one core, and the redone step took 2.6 s with the machine 90% busy. The
deciding processes used a third of a core at most.

A wrong guess: that the agents were waiting on a file replacement in their state folder. It takes
0.4 ms, and the view is announced before it.

## What the first full-size run found

The verdict came in 0.09 s, and then all five deciding processes ran at 100% of a core, the survivors
lost 26 s and the replica never rejoined. The machine was saturated, so heartbeats came late, and that
set off a wave of probes whose witnesses were found by a search over all hosts for each target. Small
runs and virtual time had not shown it.

## Overload

Two 1,024-process runs at once, beside other work, took the load average past 400. The verdicts that
were read back were right, but agents reported stalls without end, and the run waited for their
spools to empty. The wait is now bounded. With 1,024 packed ranks confined to two contended cores,
innocent hosts were blamed: their agents really had gone unanswered past the time-out. The same
scenario passed with three to five cores. A simulator that cannot keep up is a fault that the
checker does not know of, which is why jobs are packed by what the machine can carry.

## What forking hides, and what it does not

With 1,024 rank processes the survivors lost 0.9 to 1.0 s to a dead GPU, and ranks took up to 0.7 s
to adopt the new view. The shell classifies a rank's log lines to find its first symptom, and the
classifier compiled its patterns on first use: 17 ms, in each of 1,024 processes, at the moment of
the fault. With the patterns compiled before the fork, the same scenario lost 0.40 s, on a quieter
machine. One of the earlier runs had tipped into a loop in which coordinators that were behind asked
for more reports, so the accident was useful.
