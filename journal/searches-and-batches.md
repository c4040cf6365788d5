# Searches, batches and finer figures

The manual gives each current figure once. This entry keeps the commits behind those figures, the sizes of
the exhaustive searches, and the finer tables, as they stood at `47135a1`. The manual's later figures are from `c557263`
(lost time with 10 s steps, seeds from 5100000) and `c28e85b` (beside torchft at 1.56 GB).

## The fuzzer's batches

The batches of `attribution` from seed 96000000, `everything` from 95000000, `healthy` from 94000000,
`outage` from 93000000 and `harmless` from 92000000 ran at `cec5743`. That of `brief` from 84000002 ran at
`4793a09`. [One model of blame](one-model-of-blame.md#batches),
[the last wrong verdicts](the-last-wrong-verdicts.md) and [mixed faults](mixed-faults.md#batches) have the
other batches, and [generated loops](generated-loops.md) has those of the PyTorch loops. At `1d5663d`, the
loops' oracle agreed with real DDP on all 20 loops of seeds 4000 to 4019.

## The ledger's searches

`pytest tests/ledger` runs the smaller exhaustive worlds, some random runs, the planted bugs, and real
coordinators on torn, corrupt, old and empty files.

**Exhaustive.** `python -m tests.ledger.model` drives `member.py` through every order, loss and
repetition of messages in each of these worlds, and finds no contradiction and no lost batch. In some, a
proposer reaches only a bare majority, to keep them small. Reads, timers, trimming and `recover` are not
in this model.

| Worlds | Members | The largest | Its states |
|---|---|---|---|
| 11 with rivals, slow syncs, lost power, and old or empty disks | 1 to 5 | A majority loses power, and one of them its disk | 1,238,771 |
| 4 with an excusal | 3 | A batch of evidence, a lost disk, and the excused comes back | 1,279,254 |
| 7 with changes of members | 1 to 4 | A batch of evidence, a third member and a lost disk | 1,100,085 |

Two later worlds are clean too: [an excused member that is retired](bugs/ledger/an-excusal-outlived-its-member.md), and a lost disk whose
source loses power with writes unsynced (214,272 states). The second has a batch of evidence and no proposal. A larger one
never finished, so that order of events is not proved for votes.

**Random.** `python -m tests.ledger.chaos 1000` runs the whole core, with timers, reads, trimming and
changes of members, through lost messages, one-way cuts, full disks, damaged disks and power cuts aimed
at the moment of a vote. Each run ends with a quiet phase in which every member must commit and read.
In its 4,000 runs, 83,949 slots were decided across 144,631 restarts and 6,119 changes of members, with
no contradiction, no read that went backwards and no run that failed to recover.

**Walks.** `python -m tests.ledger.excusals 1000` has up to seven members excuse, add and retire each
other and lose their disks in any order, and checks that every majority still holds every acknowledged batch.
`tests/store/test_repair_walks.py` does the same for the gateways.

**Planted bugs.** These searches catch voting straight from the disk, replying before the sync, counting
a vote from a life that is over, deciding without a majority of all, three ways of counting a cover
wrongly, and changing the members before a majority has settled.

**Snapshots.** On fuzzed ledgers, a snapshot at any slot and the records after it must give the same
state as all the records do, field by field.

**Real machines.** [One run](changing-the-coordinators.md#what-real-machines-found) took five
coordinators through lost power, old and empty disks, a move, two retirements and two additions under a
PyTorch job with faults. Its clients saw no fork, and lost no acknowledged event.

## The step protocol's searches

`tests/rank/exhaustive.py` explores every schedule of a small job, driving the production driver with
its own messages, and the production ledger fold. At any moment the coordinators may restart a
replica, sit one out, admit one (ready or not, at once or at a boundary), regroup, or restart
everything from a checkpoint. Ranks may skip views or never hear of them. Zombies forge parts. A copy
is torn if its donor has moved on. For larger jobs it draws schedules at random.

No schedule may fork, repeat a survivor's pass, sum a stale gradient, serve or save a state that is
not applied, give the ranks of one replica different answers, use a forgery, call an incomplete
checkpoint complete, or end with the job stuck.

```
python -m tests.rank.exhaustive REPLICAS STAGES STEPS CHANGES [scratch] [gather] [walks=N]
```

| Replicas | Stages | Steps | View changes | Options | Explored |
|---|---|---|---|---|---|
| 2 | 1 | 2 | 2 | | All 143,268 states |
| 2 | 2 | 1 | 1 | | All 158,308 states |
| 3 | 1 | 2 | 1 | | All 52,385 states |
| 2 | 1 | 1 | 2 | `scratch`, and `gather` | All 60,674 and 50,406 states |
| 3 | 1 | 2 | 8 | | 1,500 random schedules |
| 3 | 2 | 2 | 8 | | 300 random schedules |
| 2 | 2 | 2 | 8 | `scratch` | 800 random schedules |
| 2 | 2 | 3 | 8 | `gather` | 500 random schedules |

None has a violation. `scratch` starts with twins that differ, and `gather` leaves the loop only with
every replica. A row takes from half a minute to a few minutes of one core.

The tests run smaller sizes, and plant ten bugs that the model must catch:

| Planted bug | What the model finds |
|---|---|
| No vote | A fork |
| A sum that all survivors hold is thrown away | A fork |
| A rank cannot tell that it has sat out | A fork, in two ways |
| No fence | A forgery is used |
| A skipped regroup is not rebuilt | The job is stuck |
| A replica that sits out does not settle its last step | Its pipeline is stuck |
| A joiner does not begin its step again | A stale gradient is summed |
| A rank that missed the word to begin again is not told later | Its pipeline is stuck |
| Decided is taken for applied | A state is served too soon |
| A regroup drops the kept gradient | A survivor repeats its passes |

The model leaves out digests that differ, stopping, and scripts that disagree on when to leave. Those,
and the binding of a rank to one process, are tested with simulated and real ranks. In every simulated
run the harness also observes each step's passes, and its `work` check fails any that a process repeats.

## The checkpoint folder's search

`tests/rank/folder_model.py` runs the real code on a disk in memory, and stops each rank before each
change that it makes. It tries every order of saves, prunes, records, restarts and reruns in five small
worlds, of up to two jobs, two shards and five saves, and finds eight planted bugs. A larger world, in
which ranks also stop between reads, is only sampled. The model's disk has no caches, so it says nothing
about a file system whose listings lag. `tests/site/test_checkpoints.py` and `tests/loops/test_reruns.py`
run real processes, and resume from the folders that earlier releases wrote.

## Lost time beside earlier commits

Three alternating runs each, on a quiet 32-vCPU machine: 2,048 rank processes, without TLS, through a dead
GPU and its rejoin, a dead host and a hang. The run ends before the last two get their verdicts. The figure is
how much longer the steps took than 10 s each, so it includes the simulator's own 0.1 s a step.

| Commit | Median | Range |
|---|---|---|
| `c923868` | 28.1 s | 18.2 to 28.4 s |
| `efce510` | 17.3 s | 17.2 to 18.6 s |
| `47135a1`, in six runs | 0.97 s | 0.92 to 1.09 s |

## Lost time in virtual time

These are the survivors' lost time in seconds, mean and p99, from
`python -m experiments.policies.lost_time --faults 300`. It runs six replicas of three hosts in virtual
time, with five coordinators, even passes and faults spread over the step. Each figure includes the rejoin,
at the simulated rank's costs. In brackets are the replica-steps
dropped for each fault. No sound replica was dropped, and no sound host was named.

| With | Dead GPU | Dead host | Hang |
|---|---|---|---|
| 10 s steps | 0.17, 1.04 (2) | 0.37, 2.08 (7) | 0.57, 2.63 (7) |
| 2 s steps | 0.18, 0.80 (6) | 1.05, 1.79 (31) | 1.77, 2.53 (30) |
| 30 s steps | 0.40, 1.59 (1.3) | 0.48, 2.80 (3) | 0.51, 2.87 (3) |
| Two coordinators killed, or frozen, with the fault | 0.19, 1.20 (2) | 0.41, 2.24 (7) | 0.57, 2.63 (7) |
| The fault in the step's last half second | 0.85, 1.10 (2) | 2.08, 2.08 (7) | 1.47, 2.63 (7) |
| Replicas of one host | | 0.37, 2.08 (7) | |

| Other faults, with 10 s steps | |
|---|---|
| A dead port | 0.27, 1.75 (7) |
| A third of the replicas lose power | 0.37, 2.10 (16) |
| One host each of a third of the replicas is cut off for 20 s | 0.38, 2.10 (8) |
| A dead GPU, and a dead host within the next minute, together | 0.54, 2.57 (9) |
| A GPU that hangs with an operation pending, if a rank moves every 0.25 s | 0.65, 3.14 (4) |
| The same, if it moves every 1 s | 2.11, 5.70 (4) |

A fault's share of the mean is about `w² / 2T`, where `w` is the time to drop the replica, form a group
and reduce, and `T` is the step. The rejoin adds 1.2% of a step. A sit-out can cost more than waiting,
by one forming of a group, but only for a stop that ends just after the drop.
In `examples/train.py` with 10 s steps, a process that was sent `SIGSTOP` sat out after
1.1 s.

A heartbeat costs a coordinator about 1.4 µs here at any size. At 16,384 hosts, finding one hung
replica takes 2 ms, and seeing that a stall of the whole job drops nobody takes 90 ms
(`benchmarks/sit_out_cost.py`, on a shared machine).

## From a fatal record to its plan

Times are in milliseconds. The first column is from nine storms of `bench ingest`, and the second from the three dead
GPUs at 131,072 ranks, where a coordinator's own account compares clocks that are up to 50 ms apart.

| Stage | Its limit | 3,072 hosts, light drivers | 16,384 hosts, real machines |
|---|---|---|---|
| One message and one sync | A front's round, of up to 20, and a few more | 22 to 28, to a majority's ack | 8 to 47, to the deciding process |
| The neighbours' positions, and the rules | A fixed wait of 40, then 5 to 12 | | |
| A majority | Two round trips and two syncs | | 59 to 77 |
| All of that, to the plan at one host or client | About 60 | 76 to 87 at the median; 91 at worst | 154 to 200 |
| Then to the plan at every host | A send takes about 25 µs, over 20 fronts | 146 in all, at worst | Up to 3,300 more, by the last heartbeat that lacked it |

On real machines, the last host's agent shares a core with 83 others and a storm.

## Towards a million ranks

`python benchmarks/deciding_cost.py` feeds one decider the frames that its fronts would send. These are
from one run each, on a shared 32-vCPU machine that is about twice as fast as the real ones.

| Hosts | Cores while calm | A fault: to its plan, and to its orders | The same after 100 swaps | Cores in a job-wide stall |
|---|---|---|---|---|
| 3,072 | 0.03 | 5 ms, 2 ms | 5 ms, 2 ms | 0.31 |
| 16,384 | 0.06 | 12 ms, 6 ms | 9 ms, 6 ms | 0.39 |
| 125,000 | 0.34 | 71 ms, 63 ms | Not run | 1.15 |

Orders are under 300 bytes in each case, and reports are pulled from
a few hundred hosts. A fault still costs about 1 µs for each host, in copies of the list of hosts.

With real connections (`bench ingest --hosts 124992 --coordinators 1 --gateways 16 --drivers 16 --calm 1
--storms 1 --storm-events 60000`, so a fortieth of the storm; once, on that machine while it was
overloaded), one coordinator took 3.1 cores and 16 GiB. A dead GPU's plan reached the first host in 1.0 s
and the last in 2.4 s. Later fatal records waited 13 s for their acks, behind the heartbeats that follow a
plan. Fronts now let them go first, which has not been measured at this size.

The next limit is a job-wide stall. Every heartbeat then tells of late ranks and must be read in full, and
at 125,000 hosts that is more than one process can do. It then hears each host less often, which is
never taken for silence. Fronts would have to tell it only of the hosts
that are behind their twins. That is not built.

## Soak

`python benchmarks/soak.py`, once: 100 faults on 16 rank processes, with 100 right verdicts.
Descriptors and threads stayed level, and so did an agent's memory.

## The ledger's speed

Five members as processes on loopback, without TLS, sharing one virtual disk on a 32-core AMD EPYC
machine that had other work on it. Times are a client's, from
`python -m experiments.etcd.compare_ledgers latency` and `failover`.

| Commit | Median | p99 | Worst | Samples |
|---|---|---|---|---|
| 1 KiB | 2.7 ms | 3.8 ms | 15 ms | 1,000 |
| 1 MiB | 16 ms | 22 ms | 25 ms | 300 |
| The slowest when the first proposer is killed | 85 ms | | 106 ms | 10 |
| The slowest when it is frozen | 105 ms | | 106 ms | 10 |

[journal/ledger-or-etcd.md](ledger-or-etcd.md) sets etcd beside these.

Three real coordinators on that machine, from `python benchmarks/restart.py RECORDS`. Each time runs from
the command to a 200 from `/healthz`.

| Records | Restart: median and worst of five | On an empty disk | First start on new code, all three at once |
|---|---|---|---|
| 10 | 0.8 s, 0.9 s | 0.7 s | 1.1 s |
| 80,000, of 2 kB each | 1.2 s, 1.4 s | 4.0 s | 8.1 s |
| 800,000 | 1.3 s, 1.4 s | 8.6 s | 51 s |

`python -m benchmarks.year` drives three real coordinators through 5,000 incidents in about a quarter of
an hour, with 80 stand-in hosts, and checks every verdict. Bundles at this size are small. Reads are
medians of nine through the client, from one run.

| Incidents | Deciding process | API process | Ledger on disk | Restart | `status` | `explain` | `why` | `report` |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 60 MiB | 71 MiB | 2.9 MiB | 1.1 s | 15 ms | 17 ms | 40 ms | 20 ms |
| 3,000 | 63 MiB | 79 MiB | 7.1 MiB | 1.1 s | 12 ms | 15 ms | 74 ms | 31 ms |
| 5,000 | 65 MiB | 85 MiB | 11.3 MiB | 1.2 s | 12 ms | 12 ms | 45 ms | 25 ms |

## Operators' reads during a storm

Measured with `benchmarks/operator_reads.py` over the 30 s after the verdict for a dead GPU, with 2 s steps: 24,576 ranks on 3,072 hosts, five coordinators and a storm of 2.4 million events. Everything ran on one 32-core AMD EPYC machine shared with other work, at a load average of 53 to 60, without TLS. One run.

| Read | Samples of each | Median | Worst |
|---|---|---|---|
| Status, grid, layout, incidents, hosts, history, bundle and metrics routes | 132 | 2 to 22 ms | 135 ms |
| `/v1/incidents/N/ordering` | 132 | 12 ms | 250 ms |
| `/v1/events`, by role; by host | 132 | 13 ms; 45 ms | 55 ms; 307 ms |
| `status`, `incidents`, `explain`, `why`, `hosts`, `history`, with Python's start-up | 7 | 0.36 to 0.46 s | 0.66 s |
| `events`, `export --trace` | 7 | 0.48 to 0.72 s | 0.83 s |
| `--help` | 7 | 0.09 s | 0.11 s |

In a second storm of that run the page showed its first answer after 0.65 s.

With every host stalled, headless Chromium redraws the grid in 5 ms at 3,072 hosts and 13 ms at 16,384 (medians of 51).

## Operators' reads by size

`benchmarks/operator_reads.py --apart` against `benchmarks.staged_cluster`: one API over made-up data, with no job running and no TLS. Every incident is a hang, whose bundle has every rank. Commit c3d5432, on the same machine at a load average of 19 to 26. Each cell is the median and the worst in milliseconds, of 145 to 635 requests or of 5 or 6 commands, start-up included.

| Read | 32 hosts, 10,000 events, 1 incident | 3,072 hosts, 2.4 million, 20 | 3,072 hosts, 24 million, 200 | 16,384 hosts, 2.4 million, 20 |
|---|---|---|---|---|
| `/v1/hosts` | 2, 3 | 13, 81 | 9, 77 | 49, 160 |
| `/v1/incidents/N/ordering` | 2, 7 | 5, 60 | 4, 35 | 16, 260 |
| The slowest other route | 5, 32 | 10, 23 | 9, 22 | 19, 33 |
| `events --grep`, with no match | 390, 407 | 287, 318 | 512, 569 | 244, 286 |
| `export --trace` | 294, 330 | 440, 466 | 379, 413 | 950, 1,080 |
| `replay` | 120, 167 | 179, 198 | 154, 165 | 453, 502 |
| The slowest other read command | 388, 455 | 295, 316 | 251, 309 | 507, 566 |

About 0.2 s of a command is start-up. A `--grep` that must read every line takes 3.4 s for 2.4 million events.

## An agent's cost

From `python benchmarks/agent_cost.py`: one agent with TLS, eight ranks of a 3,072-host job, and
links to five stand-in coordinators on loopback. Each figure is from one run on a 32-core AMD EPYC
machine that other work was also using (load average 8 to 11).

| What | Measured |
|---|---|
| Quiet, over 30 s | 58 MB resident, 0.63% of a core |
| The eight waiters together | 23 MB of their own (72 MB resident, counting shared pages in each) |
| 500,000 watchdog lines from one rank | 10.1 µs of CPU a line, 61 MB resident afterwards |
| From a fatal record in the kernel log to its batch at a coordinator, 100 times | median 1.7 ms, worst 2.2 ms |
| The same, just after 10,000 lines in a rank's log | median 2.0 ms, worst 6.7 ms |

## Many small posts

Each post from a monitor is a stream of its own, and takes about 300 bytes of a gateway's memory until it expires. With 340,000 stored and three more a second, a gateway used 8% of a core and 153 MiB, and an empty disk was repaired in 7.3 s (`python benchmarks/many_posts.py 340000`, one run on a shared 32-core machine).

## `analyze` in each form of evidence

The speeds are medians of three runs on an idle 32-core AMD EPYC machine, with compiled bytecode and start-up included. The inputs are those of `python -m benchmarks.analyze_logs` and `python -m benchmarks.analyze_dumps`. One file is read by one core, and many files by up to 16.

| Input | `analyze` | `classify --json` |
|---|---|---|
| 400,000 lines of a failed job's logs | 1.9 s | 0.9 s |
| 400,000 errors | 2.2 s | 1.2 s |
| 400,000 errors, each with a hexadecimal address of its own | 9.6 s | |
| The 27,648 logs of a 24,576-rank job | 4.7 s | |
| One cascaded hang in 24,576 dumps of up to 20 entries | 0.9 s | |
| The same on one core | 3.6 s | |

It names the one rank in those dumps. On one core of a shared machine, nvidia-resiliency-ext 0.6.0 took 23.0 and 24.0 s and named 128 ranks, and PyTorch 2.13's `fr_trace` was stopped unfinished at 100 s and 1.4 GB (`--nvrx WHEEL --fr-trace`).

**Accuracy** on generated, model-labelled incidents of 12 to 24 ranks (dumps: 4 to 64), with 340 seeds for each row that were not used in development (`python -m benchmarks.analyze_accuracy --runs 340 --first-seed 730000`). The generator is ours, so it shows only the kinds of trouble that we thought of. `journal/reading-logs-and-dumps.md` and `journal/whose-line-it-is.md` have the lower scores on incidents that were new to the reader. A weaker answer leaves out a culprit, or is ambiguous.

| Evidence | Right | Weaker | Blames an innocent |
|---|---|---|---|
| A log for each rank, one of 17 kinds of fault | 340 | 0 | 0 |
| The same with no job file, or a wrong one (each) | 340 | 0 | 0 |
| The same in one file: bare, with srun's labels, or through pdsh (each) | 340 | 0 | 0 |
| The same in one file, one pod after another | 336 | 4 | 0 |
| The same with a bystander's log lost or cut | 333 | 7 | 0 |
| The same with steps logged by one rank, or by none (each) | 339 | 1 | 0 |
| The same rotated, or among torchrun's other attempts (each) | 340 | 0 | 0 |
| The same after an earlier failed run, with steps or without (each) | 339 | 1 | 0 |
| The same with kernel logs in another zone, which moves an old fatal record into the failure | 282 | 58 | 0 |
| Logs, two faults | 340 | 0 | 0 |
| Dumps, a hung rank, or a GPU dead in a collective (each) | 340 | 0 | 0 |
| Dumps, a GPU dead in a send or receive | 0 | 340 | 0 |

On two sets of real NCCL dumps from NVIDIA's nvidia-resiliency-ext, it names the two faulty ranks of each and no other.

## Stalls and pauses beside torchft

The *stall* and the *pause* are a survivor's longest step at the kill and at the rejoin, less a usual one. The
manual has the method.

| State a rank | System | Step, s | Lost, s | Stall, s | Pause, s | Back, s | Peak, GiB |
|---|---|---|---|---|---|---|---|
| 1.56 GB, 6 runs | firstfault | 1.60 (1.57–1.72) | −0.1 (−0.7–0.7) | 0.0 (−0.1–0.4) | 0.2 (0.0–0.7) | 10.1 (8.5–10.6) | 3.01 |
| | torchft 0.2.0 | 1.75 (1.72–1.83) | 1.6 (1.4–2.4) | 1.0 (1.0–1.7) | 0.2 (0.1–0.6) | 8.5 (7.6–9.5) | 2.74 |
| | DDP, 3 runs | 1.74 (1.73–1.76) | | | | | 2.63 |
| 5 GB, both of 2 runs | firstfault | 2.95, 3.01 | −2.8, 1.5 | −0.2, 0.9 | 0.4, 1.6 | 17.2, 18.7 | 9.08 |
| | torchft | 3.08, 3.27 | 9.9, 37.7 | 2.3, 36.7 | 5.3, 0.5 | 22.1, 41.1 | 8.13 |
| | DDP | 3.26, 3.33 | | | | | 7.60 |
| 1 MB, 3 runs | firstfault | 0.061 | 0.21 (0.18–0.26) | 0.09 | 0.05 | 3.7 | 0.33 |
| | torchft | 0.069 | 5.03 (5.02–5.05) | 5.03 | 0.01 | 5.2 | 0.32 |
| | torchft, eager | 0.070 | 0.13 (0.10–0.19) | 0.23 | 0.01 | 2.9 | 0.32 |
| | DDP | 0.057 | | | | | 0.30 |

## What stood in for a GPU

| What | On a CPU, with | On a GPU |
|---|---|---|
| A stalled stream, and a hang in a ring of sends, each name their one host | A thread as the stream, and Gloo as NCCL | Not run |
| `examples/transformer.py` recovers from a kill, a stop and a hang, in a pass, a reduction and a rejoin | Gloo; and a stand-in for NCCL that spins for a missing peer and leaves garbage after an abort | Not run |
| A twin that stops while the communicator forms hangs nobody | That stand-in | Not run |
| CUDA graphs, a script's own streams, and which GPU is a rank's own | Stand-ins for single calls, or nothing | Not run |
| Watching adds at most 10 µs to an NCCL operation | Our own Python takes 5 to 6 µs, before four calls to CUDA (`experiments/watch_floor/measure.py`, three runs on an idle AMD EPYC) | Not measured |

On a machine with a GPU, these check it all:

```
pytest -n 4 tests/gpu
python benchmarks/watch_cost.py
```

One GPU is enough. Where a machine has fewer GPUs than ranks, `join` gives each rank its own
`NCCL_HOSTID`, and NCCL then takes them to be on different hosts. They take turns on the GPU and talk
over loopback sockets. So one GPU shows behaviour, and cannot show the speed of a reduction or of a
regroup, NVLink, InfiniBand, a host with several GPUs, or a real hardware fault.

## The cost of virtual time

The cost grows with ranks times passes. These are one run each of `firstfault sim run --virtual`,
checks included, on one core of a busy 32-core machine. Both have 10 s steps, one `gpu_fatal` and no
storm.

| Job | Simulated | CPU time | Memory |
|---|---|---|---|
| 4,000 ranks (`tp` 8, `pp` 4, `dp` 125) | 300 s | 184 s | 0.2 GB |
| 24,576 ranks (`tp` 8, `pp` 16, `dp` 192) | 60 s | 287 s | 0.8 GB |

## Batches beside the fixes under rules version 5

The machine was busy, so each batch was cut off at about the size given. Every run that failed was read.

| Commit | What ran | Result |
|---|---|---|
| `6aa9781` | The 354 `fixed` scripts | All passed but verdicts-12, whose set-up showed [a regression](bugs/verdicts/a-dead-port-is-taken-for-a-hang.md) |
| `6aa9781` | `everything`, 400 from 301000000 | Six were late, and one [named a sound host](bugs/verdicts/a-ready-rank-that-was-owed-the-word.md) |
| `6aa9781` | `attribution`, 600 from 302000000 | One did harm |
| `d461836` | `tests/bugs/core-b/soak.py unchanged 3301 420 --arp`: an unchanged script, with cuts of the training network | No violation in 36 faults |
| `5013999` | `everything`, 200 from 303000000, and `attribution`, 200 from 304000000 | One of each was late, as on `6aa9781`. The second was ambiguous too |
| `62d301c` | `everything`, 200 from 305000000, and `attribution`, 300 from 306000000 | None failed |
| `9379561` | The audit's `changing` and `unchanged`, seed 330107 | No violation in 331 failures |

The seeds that still fail are in `tests/virtual/known-wrong/`, but for 302000487, which is `parked-for-a-dead-agent` again.

## Rules version 7

The 30,000 `attribution` runs from seed 96000000, under rules version 4, gave 99.96% exact answers, two innocent hosts and
eleven late verdicts. Version 7 has had only small batches, since a run costs about 5 s of a core and few cores were free.

| Mode and first seed | Commit | Failed | What was found |
|---|---|---|---|
| `attribution` 500000, `everything` 500000 | af99fe48 | 1 of 300, 3 of 200 | Late verdicts, before there was one clock |
| `attribution` 600000 | before 0b6c5d82 | 2 of 300 | A clock that outlived its stall, and a stale answer of a kernel |
| `everything` 600000 | before 0b6c5d82 | 1 of 120 | The checker timed a mismatch through a restart |
| `storage` 610000 | 40c2f3b2 | 1 of 40 | The agent had not yet looked at what a rank waited on |
| `attribution` 610000 | 40c2f3b2 | 0 of 300 | |
| `everything`, `healthy` and `harmless` 620000 | be8826ad | 0 of 120, 100 and 15 | |

The fuzzer draws no outage of the whole training network. On real processes one of those named every host as it healed,
in three of six tries: the first hosts to reach each other passed for sound witnesses against the rest. A host that
several still find unreachable is now no witness until its own probes have passed for a settle time.
That cleared all four stored bundles, and the next real run named a host again. It had still taken a prober for sound
unless others said that it was not. Now a prober whose other probes have failed too must show, in the same report, one
that has passed for that long.

## The first batches of 0.3.0

438 `attribution` runs from 9100000, 9110000 and 9120000, and 231 of `everything` from 9200000, 9210000 and 9220000, named no
innocent host. 9100119 gave a dead path a second verdict, which is fixed. 9200064 was late for a GPU that died as another host froze,
and 9220116 for a majority that restarted together.

## DDP beside torchft, on 0.2.0

In the runs that the manual gives, DDP had these steps and peaks.

| State for each rank | Step, s | Peak, GiB |
|---|---|---|
| 1.56 GB, 3 earlier runs | 1.74 (1.73–1.76) | 2.63 |
| 5 GB | 3.26, 3.33 | 7.60 |
| 1 MB | 0.057 | 0.30 |
