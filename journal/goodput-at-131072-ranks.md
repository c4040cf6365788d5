# Goodput at 131,072 ranks

## The questions for the cluster

One 32-core machine holds 24,576 simulated ranks at most, and is overloaded by them. Since the last run at 131,072,
the coordinators have gained early verdicts, prepared successors, diagnoses, standing probes and the timing of links,
and ranks check their numbers. None of that had met 16,384 hosts. Virtual time cannot stand in, since computing is
free in it. Each of these was written down before its run.

1. Does every class of fault still get its right answer at that size, through full storms and with two coordinators
   lost, and how long do the survivors wait?
2. Does the deciding process now keep up through thirty faults?
3. With a joiner's copy hidden, what is lost at 131,072 and at 24,576 ranks, and how much of it is the simulator's own
   queueing? Only a run with half as many ranks to a core can show that.
4. Has the deciding process stopped growing with each fault?

They took 487 core-hours. A fault came every three steps, which is about 20 times a fleet's rate, so two storms of
12.8 million events always overlapped. Each run had other faults and other machines, so none times one change by itself.

| Run | Machines for hosts | Faults | Lost to dead GPUs, hosts and ports: mean, worst | Queueing in a calm step | Checks |
|---|---|---|---|---|---|
| 1 | 28 | 6 | The dead host's step took 18 s more | About 0.9 s | All held |
| 2 | 28 | 30 | 6.2 s, 15.5 s | 0.76 s | All held, over 352 million events |
| 3 | 56 | 21 of 30 | 2.9 s, 7.2 s. A hang cost 74 s | 0.36 s | We stopped it, so no events were read back. Blame and state held |
| 4 | 28 | 12 | 3.9 s, 13.3 s | 0.65 s | All held, over 156 million events |

## What they showed

**The answers were right.** No run named an innocent host, or let a wrong number into the state.

**The calm step's excess is the simulator's.** It halved with the ranks to a core, from 585 to 293. A simulated rank takes 1.1 ms
of CPU for a step and 0.8 ms more for a regroup, on a machine twice as quick as those, and its profile is flat. We had hoped to find
a cluster on which that does not show. At 192 ranks to a core it was still 0.28 s, and at 85 it was
[0.24 s](lost-time-on-real-machines.md), partly in the tunnels between the machines. So no run on them can show 99%.

**The deciding process is the product's limit.** We had expected the data path to be. The process takes 0.4 to 0.5 of a core while
all is calm, and 0.85 to 1 from the first fault on. Once it is behind, a dead host's replica sits out after 7 to 17 s, and not after 3.

| Seen | Cause | Change | After |
|---|---|---|---|
| Run 1: a dead host sat out after 17 s, and was named after 23 | A fifth of the time went on sorting all hosts to pick three witnesses for the spares. Its own backlog also counted as late agents | Both removed | 3 s and 7.5 s early in run 2, but 12 s and 25 s late in it |
| Runs 1 and 2: two evictions of four restarted their replicas cold, with over 150 spares | Probably that one coordinator had not heard the host for 2.5 s. That is from reading, and was not reproduced | Only a majority's silence counts | Five moves of five were prepared, two of them at this size |
| Run 2: a dead port's verdict was closed as resumed, and given again 18 s later | Its proposer had restarted. We take it that it lacked the evidence, which it read as calm | A host that says that its port is down has not resumed | Not seen again. No check had objected, and a cut that no heartbeat shows could still be closed so |
| Runs 2 and 3: the process grew to 1.3 and 1.9 GB | Old cases in reference cycles | They are freed at once | 0.6 GB after 12 faults, where run 3 had over 1.2 GB. It was as busy as before |
| Run 3: a dead rack was named after 73 s. A hang then got no sit-out, and the job stood for 74 s | The rules took 37% of the time, and heartbeats got 10%. A job that stands makes more work for the rules | The rules keep to a quarter of the time while heartbeats lag | Not run at this size |

In run 3, three late verdicts were each preceded by an `unattributed` one.

## What is left

- Take work off the deciding process. Building a case, gathering twins' limits and going through the probes each still
  walk all that is heard, and each takes about a tenth of it.
- A test of wrong numbers holds everyone for two passes. That is 5% of the faults, and 1.0 s of the 1.6 s that the mean fault costs.
- The checker keeps a receipt for each acknowledged batch. Run 2 had 34 million, which made 1.9 GB for each coordinator and took
  three minutes to read back. We judged the long runs with one store in memory at a time, which `sim merge` does not do.
