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
| Dead host | 0.44, 2.2 s; 8.0 | 1.32, 2.2 s; 7.9 |
| Dead port | 0.39, 2.0 s; 8.0 | 1.31, 2.0 s; 7.9 |
| Hang | 0.45, 2.5 s; 8.0 | 1.27, 2.5 s; 7.9 |
| A 4 s freeze | 1.77, 3.3 s; 1.7 | 2.57, 3.3 s; 1.1 |

Cells have 300 faults, but on detection the dead host has 100, the freeze has 40, and the hang is from
the batch that also lost two coordinators.

A frozen replica that has missed no step comes back within it, and the others then wait for it.

The p99 is the same, since it comes from a fault just before the reduction. The mean is three times
worse when waiting, because forming the new group (0.7 s) and hearing that all have blocked then fall
on the critical path every time. For a short freeze, waiting saves 0.6 of a replica-step, and costs
every survivor 0.8 s. That is a gain below about eight replicas, and a loss of 150 replica-seconds at
192. We drop on detection.

## What we did not do: drop on the probes alone

A silent host is known 1.5 s after it dies. We then wait for a rank to be late for want of it, which
makes 2.3 s, and is why a dead host misses its mean of 0.3 s. Whole replicas that die together skip
that wait, and get exactly 0.3 s. But a stalled agent is silent on both networks too, and a replica
that is dropped for that cannot be admitted again until its agent is back. A probe that the kernel
answers, such as a TCP connection, would tell the two apart, and is the next thing to try. It would
matter most for replicas of one host, where nobody is late until all block: they lose 1.7 s on average.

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

Not quite, in either unit. A freeze that ends just after the drop costs two group formings that waiting
would not have. And a replica that misses the end of a step misses two more, which for two replicas and
a 4 s freeze is more than both waiting. No rule without foresight avoids that. So the fuzzer's check
holds the job to its twin's *time* at every step, and allows a sit-out just those formings. The old
check allowed three steps for each fault, and passed a run that lost 85 s against 39.
