# Speed of the first release

These runs were made on 0.1.0, with 2 s steps and a 6 s time-out, when survivors still redid the step in
hand. Lost time here is the gap between their commits around a fault, less one normal step. Today's
figures are in docs/performance.md.

## Targets

At 24,576 ranks on 3,072 hosts, with five coordinators, 2 s steps and a 6 s time-out. The sections
below give each method.

| Target | Measured | |
|---|---|---|
| Verdict from a fatal record, 0.5 s | Worst 0.82 s on 45 machines; 0.09 s packed on one | [Missed](#where-the-missed-times-go) on machines |
| Verdict for a hang, silence or a dead port, 6.5 s | 6.2 to 7.1 s from the fault | Missed |
| Lost time, verdict + step redone + 0.5 s | Worst + 0.45 s on machines, and + 0.57 s with two coordinators frozen; + 1.3 s packed | Met on machines, while all coordinators are up |
| Lost time with sitting out, step redone + 3 s | Median + 3.0 s, worst + 3.5 s | Missed |
| Added when two coordinators die or freeze, 0.25 s | The worst lost time, less the step redone, is 0.26 s more for a crash and no more for a stall | Just missed; one sample a class |
| Pause at the rejoin, 0.5 s | Worst 0.30 s on machines; 0.55 s packed | Met on machines |
| A storm loses nothing | 0 of 64.3 million events on machines | Met |
| A fatal record acknowledged in a storm, p99 50 ms | 30, 35 and 44 ms | Met |
| Operators' queries in a storm, p99 200 ms | 94, 106 and 171 ms | Met |
| Durable ingest, 1 million events a second | 1.03, 1.04 and 1.04 million, of 1.05 offered | Met |
| The rules, 50 ms | Median 35 ms, worst 39 ms | Met |
| Exact root, 99.9%; no plan in 24 harmless hours | See [accuracy](../docs/accuracy.md), which uses real timings | The first is missed |
| A quiet agent, 60 MB and 1% of a core | See [its cost](../docs/performance.md#on-each-host) | Met, without its waiters |
| Step time, under 1% more | See [step time](../docs/performance.md#beside-torchft) | Met for steps over 0.2 s |
| A coordinator after ten storms, 1 GiB | 822 MiB at `444756b`, before there were fronts. At `e8b0c74`, 721 MiB after two storms with two others frozen | Met |
| 131,072 ranks within twice these times | [A dead GPU's verdict in 1.0 to 1.6 s; a dead host's in 28 s or more](../docs/performance.md#131072-ranks) | Missed |

## On 45 machines

With TLS and the defaults. Each of the 24,576 ranks and 3,072 agents is a process, on 39 machines.
Each coordinator has a machine, and one more directs. They are 8-core AMD EPYC virtual machines (the
director has 4), joined by tunnels that use their cores, and their speeds differ by up to twice.
`firstfault bench job --size full --write` drew the faults, and each was followed by 2.4 million events.
All 26 verdicts were right, each with one plan. Times are in seconds, as an API client saw them.
One coordinator's disk was read back, and held every acknowledged event.

| Fault | Verdict | Lost time | Lost, less the step redone |
|---|---|---|---|
| **All coordinators up**: three faults each, one at `8940d78` and two at `a65cd77`. Worst | | | |
| `gpu_fatal` | 0.82 | 1.53 | 0.75 |
| `rank_crash` | 0.65 | 2.51 | 0.86 |
| `gpu_hang` | 7.00 | 3.88 | 3.27 |
| `host_crash` | 7.11 | 4.27 | 3.46 |
| `host_freeze` | 6.98 | 4.22 | 3.24 |
| `nic_down` | 6.37 | 4.38 | 3.02 |
| **Two killed at the fault**, the proposer among them, at `8940d78` | | | |
| `gpu_fatal` | 0.48 | 2.19 | 0.83 |
| `rank_crash` | 0.69 | 1.18 | 1.12 |
| `gpu_hang` | 6.68 | 3.84 | 2.86 |
| `host_crash` | 7.08 | 4.91 | 3.32 |
| **Two frozen at the fault**, at `4a9c522` | | | |
| `gpu_fatal` | 0.73 | 1.37 | 0.81 |
| `rank_crash` | 0.45 | 1.89 | 1.02 |
| `gpu_hang` | 6.99 | 2.38 | 1.32 |
| `host_crash` | 6.84 | 3.25 | 2.99 |

A stall loses less than its verdict takes, because the replica sits out after 2 s.

At `54f63b2`, one machine was cut off for 30 s. Its 80 hosts got one verdict about 7.5 s later, and
the other replicas lost 13.6 s. Bringing 80 replicas back cost them about 10 s more.

**Under real failures.** Commit `52cfcbe`, on six machines: 48 ranks, three coordinators and 12 host
faults in 176 s. Meanwhile the coordinators' machines were partitioned three times (once one way, once
with no majority), lost power singly and then all together, had a disk slowed to 20 operations a
second, and one was replaced by a new machine. All 12 verdicts were right, the slowest in 12.9 s, and
none of 604,982 acknowledged events was lost.

## Where the missed times go

| Miss | Profile | Tried |
|---|---|---|
| A fatal record's verdict | By the coordinators' own account, at most 42 ms to decide and 83 ms to commit. The rest lies before the agent reads the record, or between the commit and the client; it was not split further. The same machines take 0.06 to 0.07 s with 48 ranks | [Fronts](fronts.md), [pacing](overload-at-full-size.md) |
| A stall's verdict | The times run from the fault, and a hung rank can move for part of a step after it. A silent host is given one more heartbeat (0.5 s), so that a pause just under the limit is never blamed. In virtual time the worst of 36 is 6.8 s for a hang and 6.7 s for a dead host, so machines add up to 0.4 s. A silent replica that sits out can take 1.5 s past the limit | [Faster rules](speed-of-the-rules.md), [timing a dead path by its wait](what-fuzzing-found.md) |
| Sitting out, and a coordinator's loss | In virtual time, at most + 2.9 s and + 0.2 s. The rest is 24,576 processes regrouping on 312 cores, which takes about 0.5 s | [A shorter settle time](fronts.md#settling-in-2-s), [waiting instead](sitting-out.md) |

## Packed on one machine

`firstfault sim run` of the full-size job with one dead GPU, for 42 s, three alternating runs each on a quiet
32-vCPU AMD EPYC, without TLS: the ranks in 24 processes and the agents in 24 more. A process serves
its hosts in turn, so lost time is mostly the simulator's queueing: the same job loses about 0.7 s less on
machines.

| Commit | Runs that passed | Verdict | Lost time | Pause at the rejoin |
|---|---|---|---|---|
| `efce510` | 1 of 3; two gave no verdict | 0.111 | 2.48 | 0.55 |
| `964f9c1` | 3 of 3 | 0.071 to 0.089 | 2.14 to 2.35 | 0.36 to 0.55 |

## Beside a full restart

`python -m experiments.policies.compare restart 8`: 48 faults each in virtual time, 16 replicas, 15 s
to load, and a checkpoint every ten steps. Lost time is the median and the worst.

| Fault | Partial restart | Full restart |
|---|---|---|
| A dead GPU | 1.1 s, 2.0 s | 25 s, 37 s |
| A hang, a dead host or a dead port | 4.0 s, 4.9 s | 34 s, 43 s |

## The rules

`firstfault bench rules`, at commit `e8b0c74`: one hang, with every rank reporting, 30 runs. That is the
largest case. A fatal record, or a replica that sits out, is decided on a few hosts' reports. The time
is linear in the ranks, and 193 ms at 131,072. Packing the bundle takes about as long again.

