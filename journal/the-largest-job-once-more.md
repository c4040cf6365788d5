# The largest job once more

## The question

Each of two runs at 131,072 ranks [gave one false verdict](where-the-time-goes.md#the-third-questions), as a wait for storage ended. The rules and the checker have been mended since, and so have
a false note of a shared outage and a false return of a dead host. All four came from coordinators that were seconds behind 16,384 real agents. Virtual time shows each
only with a delay that we planted, and on one machine that job's coordinators [fall a minute behind](a-coordinator-that-is-behind.md#real-coordinators-on-too-few-cores).

**Does today's code make no false statement at that size, over the 30 faults of `benchmarks/largest_mix.toml`, with two coordinators lost twice? What are its figures?**

This was written before the run. There is one run, on 72 machines of 8 cores as before, since 48 for the hosts had starved ranks 415,604 times. The checker judges it, and every record of the ledger is also read against the faults.

## The answer

**No verdict was false, and every check held.** The code was `8fca5fae` with `04e44c02`, on Python 3.11, in 8 packs of ranks and 8 of agents on each of 66 machines. None of 312,681,247 acknowledged events was lost,
no replica-step was dropped, and all 1,024 replicas ended equal. 24 steps lacked one batch, which is as many as the faults that stop a replica.

The ledger, read against the faults (model-labelled), has:

- 22 verdicts that name hosts, one for each dead GPU, process, host, port or rack, and each hang. Each names just what was struck. The rack's has its 16 hosts and its switch.
- 2 that name nobody, one for each wait for storage, after 51 s. Both closed as resumed, with no plan. Such a wait's end gave both earlier false verdicts.
- 19 sit-outs, each of a replica that had stopped, and 25 plans, three of them for planned moves. No verdict was made twice, and no note told of a shared outage.

**It is a weaker test than the last.** The coordinators had more room, so they were less far behind, which is what every earlier false statement needed. We did not sample their backlog, but
an urgent batch was acknowledged in 0.7 s, for 4.1 s. Their machines lost 2% of their time to neighbours, for 6%. One run cannot tell how much of that, or of the quicker verdicts, is due to the code.
Two waits for storage are also few. The run shows that the mends hold here, and the tests in virtual time are what show that they are needed.

| Mean and worst, in seconds | The last run | This one |
|---|---|---|
| A dead GPU is named | 1.7, 2.7 | 1.4, 1.7 |
| A dead host | 6.8, 10.2 | 5.2, 7.0 |
| A dead port | 5.4, 5.7 | 4.1, 5.0 |
| A hang | 15.7, 20.4 | 13.0, 14.7 |
| A dead rack | 10 for one host, and 25 for the rest | 6.8 |
| Lost to a dead GPU, process, host or port | 2.67, 7.90 | **2.90**, 7.85 |
| Lateness that is taken off each step first | 0.27 | **0.42** |
| Goodput at five faults an hour | 95.7% | **94.3%** |
| The same without that lateness | 98.2% | 98.2% |
| The run's own goodput | 86.8% | **86.0%** |

The figures in bold are worse, and so is the mean time lost to a dead host (1.54 s for 1.05), a dead process (4.83 for 3.63) and a planned move (2.34 for 1.30). All of the fall in goodput at five faults an hour is a calm step's lateness, which we did not trace: the hosts' machines were no busier than before. A fault cost 3.8 s in all, for 3.9.
So 15 s for a hang is met, 6 s for a dead host is missed once and for the rack, and the aims for lost time and goodput are missed as widely as before.

Three small things were off, and are as found:

- `outcome.json` gives the first wait's verdict an `after_s` of 15 s. It names no host, so it is timed from the dead port that came between.
- After each wait for storage, a note says that "the job is moving again", though only one replica had stood still for more than a step.
- One diagnosis of eight was inconclusive a second after it began, since that host's ranks had yet to be heard to end.

## The machines

We started 88, timed a loop on each, and gave back the slowest 16. The quickest was 3.7 times the slowest, and 2.1 times the slowest that we kept. The five quickest became coordinators.
One more machine then judged the 3.7 GB of histories, in 7 minutes and about 11 GB. In all it took 274 core-hours.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| host_crash.0 | 6.0 | 4.93 | 79.54 | 0 | 1.05 | 1.27 | -0.03 | 0.12 |
| host_crash.1 | 3.6 | 4.85 | 83.49 | 0 | -0.47 | 1.27 | -0.45 | 0.12 |
| host_crash.2 | 7.5 | 4.05 | 81.64 | 0 | 1.60 | 1.27 | 0.96 | 0.12 |
| gpu_fatal.3 | 7.6 | 1.34 | 37.68 | 0 | 2.54 | 1.27 | 1.31 | 0.12 |
| gpu_hang.4 | 0.8 | 11.63 | 85.60 | 0 | 1.39 | 1.27 | 1.03 | 0.12 |
| nic_down.5 | 0.5 | 3.78 | 90.82 | 0 | -0.32 | 1.27 | -0.95 | 0.12 |
| maintenance.6 | -13.7 | - | 51.55 | 0 | 3.41 | 1.27 | 2.94 | 0.12 |
| rank_crash.7 | 9.2 | 2.44 | 39.55 | 0 | 5.24 | 1.27 | 4.30 | 0.30 |
| gpu_fatal.8 | 5.9 | 1.04 | 39.71 | 0 | 2.57 | 1.27 | 1.54 | 0.12 |
| gpu_fatal.9 | 4.0 | 1.52 | 31.29 | 0 | 3.96 | 1.27 | 3.11 | 0.12 |
| gpu_fatal.10 | 3.2 | 1.24 | 31.27 | 0 | 3.18 | 1.27 | 2.14 | 0.12 |
| switch_down.11 | 8.9 | 6.77 | 85.68 | 0 | 3.66 | 1.27 | 2.80 | 0.12 |
| maintenance.12 | -20.4 | - | 58.48 | 0 | 1.16 | 1.27 | 0.59 | 0.12 |
| gpu_hang.13 | 6.3 | 14.74 | 86.74 | 0 | 6.60 | 1.27 | 5.76 | 0.12 |
| gpu_fatal.15 | 0.5 | 1.72 | 34.67 | 0 | 3.87 | 1.27 | 2.44 | 0.12 |
| rank_crash.16 | 5.6 | 2.02 | 38.62 | 0 | 1.51 | 1.27 | 0.74 | 0.12 |
| gpu_hang.17 | 3.3 | 12.41 | 89.77 | 0 | 1.50 | 1.27 | 0.71 | 0.12 |
| maintenance.18 | -16.3 | - | 55.11 | 0 | 2.46 | 1.27 | 1.91 | 0.12 |
| storage_wait.19 | 8.2 | - | - | 0 | 5.90 | 1.27 | 4.00 | 0.23 |
| nic_down.20 | 7.3 | 4.99 | 96.98 | 0 | 1.47 | 1.27 | 0.57 | 0.12 |
| rank_crash.22 | 0.3 | 2.57 | 38.96 | 0 | 7.75 | 1.27 | 6.90 | 0.12 |
| nic_down.23 | 4.2 | 3.59 | 90.48 | 0 | 1.97 | 1.27 | 0.76 | 0.12 |
| host_crash.24 | 0.9 | 4.92 | 82.81 | 0 | 2.04 | 1.27 | 0.81 | 0.12 |
| gpu_hang.25 | 8.1 | 13.35 | 87.13 | 0 | 7.70 | 1.27 | 5.48 | 0.20 |
| storage_wait.26 | 0.4 | - | - | 0 | 1.99 | 1.27 | 1.21 | 0.12 |
| host_crash.28 | 8.4 | 7.03 | 84.41 | 0 | 3.48 | 1.27 | 2.61 | 0.12 |
| gpu_fatal.29 | -1.9 | 1.40 | 36.54 | 0 | 7.85 | 5.06 | 3.28 | 0.12 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.473 s: plain 9.927, checks 0.073, vote 0.002, unexplained 0.422, repeats 0.041, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 5.26, gpu_hang 5.36, host_crash 1.88, maintenance 2.62, nic_down 1.05, rank_crash 5.68, slow_link 2.84, storage_wait 4.80, switch_down 3.67 |
| This run's own goodput | 85.98% |
| At 5 faults an hour, of 3.80 s each | 94.28% |
| The same without the calm step's unexplained part | 98.24% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 84,972 | 724 | 5,793 | 9,742 |
| A bulk batch is acknowledged | 6,775,814 | 431 | 1,448 | 13,777 |
| The simulator wakes a rank late by | 22,882,875 | 2 | 64 | 1,722 |
| The simulator wakes an agent late by | 46,965,638 | 1 | 152 | 9,742 |
| A packed rank begins a step late by, and makes up | 1,724,912 | 362 | 861 | 861 |
| A step with no new view | 54 | 10,705 | 12,079 | 12,079 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 24.9% (18.5%) | 9.9% (8.7%) | 0.1% (0.0%) | 12.2% (11.8%) | 52.8% (60.9%) |
| Coordinators | 47.7% (46.1%) | 28.3% (27.4%) | 0.3% (0.2%) | 1.7% (1.8%) | 21.9% (24.4%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.44 | 1.14 | 4.03 | 0.66 | 95,503 |
| checkpoint storage | 0.01 | 0.00 | 0.34 | 0.00 | 7 |
| coordinator | 0.75 | 0.67 | 1.02 | 0.18 | 4,087 |
| coordinator.0 | 0.40 | 0.40 | 0.86 | 0.17 | 2,352 |
| coordinator.1 | 0.40 | 0.40 | 0.90 | 0.17 | 2,349 |
| coordinator.2 | 0.40 | 0.40 | 0.86 | 0.17 | 2,352 |
| coordinator.3 | 0.40 | 0.40 | 0.87 | 0.17 | 2,344 |
| coordinator.4 | 0.17 | 0.16 | 1.00 | 0.21 | 959 |
| coordinator.5 | 0.17 | 0.16 | 1.01 | 0.21 | 960 |
| coordinator.6 | 0.17 | 0.16 | 1.00 | 0.21 | 960 |
| coordinator.7 | 0.17 | 0.16 | 1.00 | 0.21 | 958 |
| coordinator.8 | 0.80 | 0.77 | 1.02 | 0.02 | 4,612 |
| harness | 0.04 | 0.03 | 0.71 | 0.02 | 2,790 |
| ranks | 0.87 | 0.57 | 3.19 | 0.41 | 50,651 |
