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

## The rules in 0.4.0

The [manual](../docs/recovery.md) gives what a user needs. These are the details that it leaves out.

The others of an elastic job keep the step that they are in. The replica returns when it can, and gets a verdict if its trouble lasts. Any number can sit out at once, provided that `min_replicas` still hold the state.

| The replica has | It sits out |
|---|---|
| A process that has ended | At once |
| A suspended process | After 0.9 s, if most replicas run |
| A host whose kernel answers no TCP connection | After 0.75 s of tries by other hosts, or half that in a job with a standby |
| A host that seems cut off, or that is one end of a dead or stuck path | Once ranks are late for want of it. If it is heard, most of 16 hosts must fail to reach it, which takes a second more |
| A frozen host | Once every other replica is late for it. Probes first get 4 s to find another cause, unless a standby is ready |
| A rank that is still at a point that half its twins have passed | After four times what it needed, and at least 1.8 s. Three times, if a standby is ready and the batch is not global |
| No seat, and is late | Once all its twins have waited about a second |
| Just been admitted, and forms no group | After half the stall limit |
| A host with no agent, as the job starts | Likewise. It starts when that agent returns, or moves to spares after `policy.join_timeout_s` |

What a rank *needed* is the longer of its own recent stillness and what its twins just took there. So a shared pause drops nobody, and neither does a slow stage that still moves. The fixed times are shorter with steps under 1.5 s. A new process is allowed up to eight times what it needed, and a joiner that is dropped before its first step gets twice as long at each further try.

- A rank whose only visible move is a 10 s step is dropped after 40 s. A GPU that hangs in an operation takes four times its longest usual pass.
- A stop that ends just after the drop can cost a regroup, a reduction and a copy of the weights more than waiting: about 1 s with 10 s steps, and a round of the pipeline under a global batch.
- A replica that misses the end of one step also misses the next. With few replicas, a short freeze then drops more training than waiting would have.
- A hang on a host with no agent is seen only through its replica's other hosts. To come back, each host needs an agent or its stand-in.
- If a firewall drops the TCP probes, or the job has two hosts, a dead host's replica stays until some rank is late for want of it.

#### When agents or coordinators are short of CPU

A starved agent sends no heartbeat and answers no ping, though its host is sound. So:

- A failed ping shows nothing if the kernel answers, or if the agent at either end has just been late.
- A silence that the kernel does not share must last four times as long as any agent slept in the last two minutes, up to the stall limit. If the whole job waits for it and no other replica's host lapses, only that agent's own sleeps count, and with a standby none do. A freeze that the job waited for is no sleep. The replica stays if another cause explains the wait.
- A coordinator counts silence only as far as it has read its messages.

A stand-in with real-time priority is not starved. Without that, a host whose agent and stand-in sleep while its ranks slow down looks frozen, so its replica sits out and returns. If its ranks have yet to start, the replica moves at the stall limit, with the host as a lead. Starved ranks sit out like any that stop. A spare is ready only while it is heard, so a starved site may swap only the root host.
