# Drop on detection, from heartbeats alone

## The problem

Who sits out was a by-product of blame: a replica left once all waiting ended in it. So it left only
after the others had blocked, needed an evidence bundle to be built first, and any unrelated doubt
held it back. It was capped at a quarter of the replicas, so a third dying cost 176 s. The question
is not who is to blame. It is whether the others should go on, and a wrong answer costs a step or two.

## On detection, or when the others block

Waiting for the others to block looks free, since they have work until then, and it spares a replica
that wakes in time. `experiments/policies/lost_time.py` measures the shipped side, and
`when_to_drop.py` the other, on the same seeds: six replicas of three hosts, 10 s steps, faults spread
over the step. Each cell is the survivors' mean and p99 of lost time, then the replica-steps dropped.

| Fault | On detection | When the others block |
|---|---|---|
| Dead host | 0.37, 2.1 s; 7.0 | 1.37, 2.1 s; 6.9 |
| Dead port | 0.27, 1.8 s; 7.0 | 1.26, 1.8 s; 6.9 |
| Hang | 0.57, 2.6 s; 7.0 | 1.39, 2.6 s; 6.9 |
| A 4 s freeze | 1.77, 3.3 s; 1.7 | 2.57, 3.3 s; 1.1 |

Cells have 300 faults, and include the rejoin. The freeze is from an earlier rule for coming back, and
has 40 faults on detection.

A frozen replica that has missed no step comes back within it, and the others then wait for it.

The p99 is the same, since it comes from a fault just before the reduction. The mean is 2.4 to 4.7 times
worse when waiting, because forming the new group (0.7 s) and hearing that all have blocked then fall
on the critical path every time. For a short freeze, waiting saves 0.6 of a replica-step, and costs
every survivor 0.8 s. That is a gain below about eight replicas, and a loss of 150 replica-seconds at
192. We drop on detection.

## Asking the kernel

A silent host was known 1.5 s after it died. But a stalled agent is silent on both networks too, and a
replica that is dropped for that cannot be admitted until its agent is back. So we also waited for a rank
to be late for want of the host, which made 2.3 s. In a replica of one host nobody is late until all block.

| Option | Why it lost, or won |
|---|---|
| Take four hosts that go silent together for dead | What we had. Four agents can stall together, and one host gains nothing |
| A UDP datagram to a closed port | Linux sends one refusal a second to each peer |
| Connect to a port at which the agent listens | A stalled agent's queue fills, and its host then looks dead |
| Connect to a port at which nothing listens | Taken. The kernel resets it at once, with no limit |

A firewall that drops such knocks would make every stalled agent a dead host. So each witness also
knocks on another, and says nothing unless that one answers. Knocks are counted and not timed, so a
witness that is itself held up adds no misses. Mean lost time, with the rejoin's 0.12 s left out:

| Fault | Before | With knocks | Dropped after |
|---|---|---|---|
| Dead host | 0.44 s | 0.25 s | 1.28 s |
| Dead port | 0.39 s | 0.15 s | 0.78 s |
| Dead host, in replicas of one host | 1.7 s | 0.25 s | 1.28 s |
| Dead port, in replicas of one host | 1.9 s | 0.15 s | 0.78 s |

With the rejoin a dead host makes 0.37 s, and misses its 0.3. That needs a drop within 0.95 s, so half a
second of knocks, begun as soon as a heartbeat is due. A host that froze for 0.6 s could then sit out,
and the last section shows that dropping for so short a stop costs more than waiting.

## A hang with an operation pending

A GPU that hangs shows the operation that it was in, as one that computes does. In the published traces a
healthy pass takes up to 3 times its twins', so the limit cannot be under 3 passes, and is 4. The ranks
that wait for it must each reach that too. With 1 s between a rank's moves, the drop comes after 5.5 s
and costs 2.1 s on average; with 0.25 s, the floor decides, and it costs 0.65. Even 3 passes of 1 s, with no
wait for the rest, would cost 0.9 s. Only seeing more moves helps, and a tensor-parallel job makes one
every few milliseconds.

## The 40 s

A real PyTorch survivor once waited 40 s for a replica that had been sent `SIGSTOP`. The agent did see
that the process was stopped, but passed that on only as "idle". The script's one visible move was its
10 s step, and the limit is four times the usual stillness. A suspended process is now a fact of its
own, which needs no history. With `examples/train.py --pause 10`, the replica left after 1.1 and
1.3 s. Backward passes now count as moves too, and a real hang in a 2 s step cost the others 0.6 s.

## What went wrong on the way

Nearly every false drop came from comparing heartbeats of different ages.

- A rank waited long for the slowest replica, and then a twin's newer heartbeat showed it past that
  point. Being left behind is now timed from when the twins got through.
- A waiter's heartbeat came 10 ms before its sender finished, so the wait seemed to lead nowhere.
- One lost heartbeat made a host "unheard", and its ranks were assumed to have stopped.
- A twin's pause was not reported, as it was usual for that twin. Its longest stillnesses now always are.
- We first dropped a replica when none of its ranks moved. But a stage that is 1.5 times slower is
  late, and does not move either. Each wait is now followed to its end, and each rank gets its own limit.
- A joiner learned its usual stillness from the step in which it ran no passes, and was then dropped
  every 31 s.
- With hosts cut off from the coordinators, there were no twins to compare with. Their heartbeats now
  travel in their answers to probes.

## Can a sit-out never cost more than waiting?

Not quite. `experiments/policies/sit_out_or_wait.py` runs each freeze twice, with four replicas and 10 s
steps, at 20 points of the step. These are the survivors' mean lost times.

| Freeze | Sitting out | Waiting | Share that cost more | By at most |
|---|---|---|---|---|
| 1 s | 0.32 s | 0.32 s | 0% | |
| 1.5 s | 0.93 s | 0.82 s | 15% | 0.73 s |
| 2 s | 1.29 s | 1.32 s | 5% | 0.71 s |
| 3 s | 1.63 s | 2.32 s | 0% | |
| 4 s | 0.36 s | 3.32 s | 0% | |
| 15 s | 0.36 s | 14.32 s | 0% | |

Whenever a rule drops, some freeze ends a moment later, at the end of a step. Waiting would have cost that
moment, and dropping costs the forming of a group. Dropping later only moves that freeze, and every dead
host pays for the delay. The one cure is to keep the old group alive beside the new until either is used.
That doubles NCCL's buffers, and a vote would have to choose between two views, so we did not build it.

So the fuzzer holds the job to its twin's time at every step, and allows each incident's sit-out one forming
and the copy of the weights: 0.82 s. It had allowed two formings and a heartbeat, 1.9 s, and before that
three steps. 240 fresh outages passed under it. A replica that misses the end of a step also misses the
next, which for two replicas is more training than waiting would have lost.
