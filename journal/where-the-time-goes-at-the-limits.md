# Where the time goes at the limits

[The first tables](where-the-time-goes.md) were of one fault at a time, and say how each figure is counted. These are of many at once.

## The questions for the cluster

One 32-core machine cannot hold 3,072 real agents without starving them, so it cannot tell a full deciding process from a full simulator.
Each question was written down before its run.

1. Does the main job pass the mended checker, and where does its time go after the fixes of 0.4.0's bugs?
2. With forty faults at once and twice the machines for hosts, how much of the 38 s was the coordinator's?
3. When every rank raises, at 24,576 and at 131,072 ranks, what takes the time now that a look is linear? Is a dark pod named?

## Before the speed work

Each scenario ran once on `a460b0eb`, with TLS, five coordinators of 8 cores, and 8 packs each of ranks and of agents on a machine. The machines are virtual, 2 ms apart,
and their traffic goes through tunnels on their own cores. Processors differ by up to a factor of two. In all but the main job, py-spy sampled one coordinator and one machine of hosts.
The checker said "ok" to all four, no sound host was named, and none of 57 million acknowledged events was lost. **Three of them still showed bugs.**

### The main job: 24,576 ranks, on 12 machines

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu | 2.8 | 0.12 | 58.00 | 5 | 0.86 | 0.00 | 0.39 | 0.12 |
| host | 5.9 | 3.50 | 104.71 | 10 | 0.78 | 0.00 | 0.17 | 0.12 |
| hang | 9.1 | 10.56 | 104.84 | 10 | 4.13 | 0.00 | 3.62 | 1.17 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (1) | host_crash (1) | gpu_hang (1) |
|---|---|---|---|
| symptom | 0.24, 0.40, 0.70 (0.00) | 1.30, 1.40, 1.57 (0.00) | 2.52, 2.64, 3.12 (0.00) |
| detection | 0.07, 0.07, 0.07 (0.00) | 1.18, 1.18, 1.18 (0.00) | 2.38, 2.38, 2.38 (1.00) |
| sit-out | 0.13, 0.18, 0.18 (0.00) | 1.21, 1.22, 1.22 (0.00) | 2.42, 2.44, 2.44 (1.00) |
| view delivered | 0.25, 0.49, 0.84 (0.00) | 1.35, 1.49, 1.69 (0.00) | 2.58, 2.79, 3.62 (1.00) |
| regroup | 1.24, 1.41, 1.47 (0.70) | 2.20, 2.25, 2.32 (0.70) | 3.45, 3.80, 3.91 (1.70) |
| step committed | 7.40, 7.43, 7.47 (7.21) | 4.19, 4.22, 4.26 (4.09) | 4.43, 4.47, 4.57 (1.94) |
| verdict | 0.13, 0.18, 0.18 (0.00) | 3.60, 3.60, 3.60 (0.00) | 10.56, 10.60, 10.60 (1.00) |
| plan | 0.13, 0.18, 0.18 (0.00) | 50.90, 50.91, 50.91 (0.00) | 50.55, 50.59, 50.59 (1.00) |
| storm acknowledged | 60.38, 60.69, 60.91 (60.00) | 61.49, 61.81, 62.02 (60.00) | 62.67, 63.01, 63.21 (60.00) |
| restart | 0.12, 0.14, 0.15 (0.00) | 50.90, 50.93, 50.94 (0.00) | 50.54, 50.56, 50.56 (1.00) |
| rejoin | 58.02, 58.04, 58.06 (50.00) | 104.72, 104.72, 104.73 (50.00) | 104.86, 104.87, 104.87 (51.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 636 | 23 | 152 | 256 |
| A bulk batch is acknowledged | 818,078 | 76 | 256 | 724 |
| The simulator wakes a rank late by | 1,475,255 | 2 | 16 | 304 |
| The simulator wakes an agent late by | 3,315,544 | 1 | 16 | 1,218 |
| A packed rank begins a step late by, and makes up | 122,480 | 256 | 431 | 609 |
| A step with no new view | 31 | 10,044 | 10,172 | 10,172 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | gpu_hang |
|---|---|---|---|---|
| Computing | 8.947 | 8.612 | 9.082 | 8.905 |
| Sending gradients | 0.205 | 0.199 | 0.222 | 0.419 |
| Waiting for its own replica | 0.665 | 1.062 | 0.529 | 0.680 |
| Waiting for twins' gradients | 0.087 | 0.091 | 0.086 | 0.187 |
| Forming a group | 0.000 | 0.000 | 0.000 | 0.246 |
| Waiting for the vote | 0.154 | 0.159 | 0.136 | 2.314 |
| Other waits | 0.000 | 0.000 | 0.000 | 0.747 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 26.6% (17.6%) | 11.2% (9.0%) | 0.1% (0.0%) | 6.1% (5.1%) | 56.0% (68.3%) |
| Coordinators | 14.9% (10.8%) | 15.7% (13.9%) | 0.5% (0.3%) | 5.2% (5.3%) | 63.8% (69.7%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.64 | 1.09 | 3.04 | 0.58 | 5,366 |
| decider | 0.28 | 0.17 | 0.85 | 0.02 | 342 |
| each of 4 fronts | 0.10 | 0.09 | 0.22 | 0.01 | 178 |
| each of 4 gateways | 0.12 | 0.08 | 0.28 | 0.03 | 171 |
| API | 0.02 | 0.05 | 1.02 | 0.00 | 90 |
| ranks | 0.74 | 0.45 | 2.58 | 0.33 | 2,243 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 28% | 1.15 | 70% (66%) | 4% |
| view delivered | 37% | 1.21 | 70% (59%) | 4% |
| regroup | 30% | 1.15 | 64% (51%) | 8% |
| step committed | 30% | 1.17 | 58% (49%) | 8% |
| storm acknowledged | 17% | 1.09 | 32% (31%) | 25% |
| restart | 17% | 1.13 | 61% (52%) | 0% |
| rejoin | 17% | 1.11 | 44% (38%) | 0% |

One fault at a time is near its limit, and the machines mostly wait. What is left is a hang late in a step, and the 50 s before a plan.

### Forty faults at once: 24,576 ranks, on 24 machines

Dead hosts and ports were named after 7.0 to 11.4 s and hangs after 11.7 to 14.7 s, and the survivors lost 22.9 s. On half the machines, 0.4.0 had 39, 49 and 38 s.

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (10) | host_crash (10) | nic_down (10) | gpu_hang (10) |
|---|---|---|---|---|
| symptom | 0.17, 0.25, 2.19 (0.00) | 0.09, 0.23, 1.30 (0.00) | 0.10, 0.20, 2.14 (0.00) | 0.08, 0.20, 1.18 (0.00) |
| detection | 0.25, 0.25, 2.08 (0.00) | 4.10, 4.10, 4.67 (0.00) | 0.87, 0.87, 2.91 (0.00) | 4.14, 4.14, 9.71 (1.00) |
| sit-out | 0.44, 0.49, 2.50 (0.00) | 4.23, 4.32, 4.87 (0.00) | 0.97, 1.02, 3.15 (0.00) | 4.25, 4.33, 9.96 (1.00) |
| view delivered | 0.45, 0.75, 3.55 (0.00) | 4.25, 4.39, 7.11 (0.00) | 1.00, 1.31, 4.77 (0.00) | 4.28, 4.55, 10.22 (1.00) |
| regroup | 7.76, 7.81, 11.95 (0.70) | 8.03, 8.08, 11.91 (0.70) | 9.17, 9.23, 11.52 (0.70) | 9.35, 9.40, 11.30 (1.70) |
| step committed | 14.71, 14.74, 17.91 (4.10) | 14.99, 15.01, 17.87 (4.38) | 16.13, 16.16, 17.48 (5.52) | 15.76, 15.79, 17.26 (5.15) |
| verdict | 0.51, 0.55, 2.50 (0.00) | 8.64, 8.80, 11.64 (0.00) | 9.79, 9.94, 11.25 (0.00) | 12.59, 13.14, 15.20 (1.00) |
| plan | 0.51, 0.55, 2.50 (0.00) | 54.94, 55.21, 58.05 (0.00) | 53.34, 53.91, 55.19 (0.00) | 51.56, 51.74, 55.54 (1.00) |
| storm acknowledged | 60.29, 60.61, 60.82 (60.00) | - | - | - |
| restart | 0.45, 0.64, 3.30 (0.00) | 54.60, 54.64, 57.53 (0.00) | 53.11, 53.12, 54.58 (0.00) | 51.34, 51.37, 55.02 (1.00) |
| rejoin | 38.96, 38.97, 42.18 (30.00) | 97.13, 97.17, 100.04 (30.00) | 87.24, 87.37, 88.69 (30.00) | 87.63, 87.70, 97.53 (31.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 24,498 | 609 | 2,435 | 4,096 |
| A bulk batch is acknowledged | 343,877 | 76 | 1,024 | 8,192 |
| The simulator wakes a rank late by | 918,940 | 2 | 19 | 431 |
| The simulator wakes an agent late by | 2,320,869 | 1 | 128 | 4,871 |
| A packed rank begins a step late by, and makes up | 58,688 | 181 | 609 | 724 |
| A step with no new view | 13 | 10,047 | 11,917 | 11,917 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | nic_down | gpu_hang |
|---|---|---|---|---|---|
| Computing | 9.307 | 13.982 | 13.982 | 13.982 | 13.982 |
| Sending gradients | 0.199 | 0.214 | 0.214 | 0.214 | 0.214 |
| Waiting for its own replica | 0.531 | 3.418 | 3.418 | 3.418 | 3.418 |
| Waiting for twins' gradients | 0.072 | 0.698 | 0.698 | 0.698 | 0.698 |
| Forming a group | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Waiting for the vote | 0.151 | 0.351 | 0.351 | 0.351 | 0.351 |
| Other waits | 0.000 | 2.129 | 2.129 | 2.129 | 2.129 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 35.6% (10.7%) | 16.0% (7.6%) | 0.4% (0.0%) | 6.4% (5.8%) | 41.6% (75.8%) |
| Coordinators | 30.6% (13.7%) | 22.4% (14.8%) | 0.5% (0.2%) | 5.2% (5.0%) | 41.2% (66.3%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.78 | 0.65 | 3.38 | 1.73 | 3,961 |
| decider | 0.91 | 0.49 | 1.07 | 0.04 | 579 |
| each of 4 fronts | 0.18 | 0.11 | 0.32 | 0.05 | 123 |
| each of 4 gateways | 0.15 | 0.05 | 0.26 | 0.09 | 64 |
| API | 0.14 | 0.09 | 1.02 | 0.01 | 100 |
| ranks | 1.50 | 0.31 | 3.35 | 1.06 | 2,198 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 20% | 1.10 | 81% (78%) | 10% |
| view delivered | 57% | 1.23 | 85% (70%) | 11% |
| regroup | 31% | 1.12 | 48% (45%) | 2% |
| step committed | 26% | 1.11 | 37% (33%) | 38% |
| storm acknowledged | 13% | 1.05 | 38% (37%) | 62% |
| restart | 47% | 1.18 | 61% (54%) | 0% |
| rejoin | 18% | 1.07 | 36% (36%) | 0% |

**The deciding process was full, and the hosts' machines were not.** But much of the loss was the ranks' own: that step had 14 s of computing, and 3.4 s of waiting within each replica.
All twenty dead hosts and ports came in one verdict, so the first waited for the last. **Thirteen hosts were named a second time,** when plans came for some of a verdict's hosts.

### Every rank raises, at 24,576 ranks (`whole-job`, 12 machines)

The verdict came 0.3 s after the error, and the plan 15 s after it. Urgent batches waited 4.1 s, or 11.6 s at the slowest 1%. The shrink ended in 2.5 s.
**The rollback never happened, and nothing said so,** which was [the simulator's bug](bugs/simulator/a-simulated-rollback-knew-only-its-own-lineage.md).
After a shrink under a global batch, steps are longer by design, and *lost* counts that. So read this scenario's two later losses in the steps with a new view: 5.5 and 6.3 s.

### 131,072 ranks, on 60 machines (`largest-outages`)

The raise was [timed wrongly](bugs/simulator/an-error-on-every-rank-was-timed-wrongly.md), and is left out of these tables.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu | 3.8 | 0.84 | 41.34 | 0 | 4.83 | 0.21 | 4.84 | 0.33 |
| host | 0.7 | 3.85 | 84.98 | 0 | 5.43 | 0.47 | 5.20 | 0.33 |
| pod | 3.9 | - | - | 60 | 6.56 | 0.05 | 6.54 | 0.33 |
| hang | 2.2 | 21.40 | - | 471 | 39.29 | 0.47 | 37.74 | 0.33 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (1) | host_crash (1) | switch_down (1) | gpu_hang (1) |
|---|---|---|---|---|
| symptom | 0.63, 0.81, 1.29 (0.00) | 1.36, 1.53, 2.14 (0.00) | 1.26, 1.45, 2.58 (0.00) | 5.44, 5.61, 6.18 (0.00) |
| detection | 0.23, 0.23, 0.23 (0.00) | 1.06, 1.06, 1.06 (0.00) | 0.87, 0.87, 0.87 (0.00) | 5.13, 5.13, 5.13 (1.00) |
| sit-out | 1.24, 1.97, 1.97 (0.00) | 1.35, 1.67, 1.67 (0.00) | 1.24, 1.41, 1.41 (0.00) | 5.94, 6.13, 6.13 (1.00) |
| view delivered | 0.68, 0.92, 1.68 (0.00) | 1.42, 1.64, 2.13 (0.00) | 1.29, 1.90, 49.75 (0.00) | 5.47, 5.74, 6.47 (1.00) |
| regroup | 1.90, 2.03, 2.18 (0.70) | 2.53, 2.83, 2.97 (0.70) | 3.99, 4.54, 144.44 (0.70) | 6.61, 6.93, 7.17 (1.70) |
| step committed | 9.78, 9.84, 9.92 (6.43) | 12.87, 12.93, 13.05 (9.47) | 12.82, 12.89, 13.37 (6.33) | 12.53, 12.59, 12.72 (8.00) |
| verdict | 1.24, 1.97, 1.97 (0.00) | 3.98, 4.23, 4.23 (0.00) | - | 22.76, 24.78, 24.78 (1.00) |
| plan | 1.24, 1.97, 1.97 (0.00) | 51.48, 51.91, 51.91 (0.00) | - | - |
| storm acknowledged | 63.84, 66.05, 68.75 (60.00) | - | 64.78, 66.76, 70.56 (60.00) | - |
| restart | 0.49, 0.50, 0.51 (0.00) | 51.26, 51.26, 51.27 (0.00) | - | - |
| rejoin | 41.35, 41.45, 41.47 (30.00) | 85.00, 85.05, 85.16 (30.00) | - | - |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 263,592 | 38,968 | 155,872 | 220,436 |
| A bulk batch is acknowledged | 1,277,300 | 1,218 | 16,384 | 92,682 |
| The simulator wakes a rank late by | 7,472,814 | 2 | 91 | 1,722 |
| The simulator wakes an agent late by | 21,688,615 | 1 | 152 | 4,096 |
| A packed rank begins a step late by, and makes up | 450,320 | 431 | 861 | 861 |
| A step with no new view | 12 | 10,069 | 10,881 | 10,881 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | switch_down | gpu_hang |
|---|---|---|---|---|---|
| Computing | 8.891 | 8.903 | 8.807 | 10.904 | 9.346 |
| Sending gradients | 0.183 | 0.167 | 0.139 | 0.138 | 0.157 |
| Waiting for its own replica | 0.674 | 0.753 | 0.687 | 2.828 | 1.005 |
| Waiting for twins' gradients | 0.192 | 3.274 | 3.373 | 1.941 | 3.390 |
| Forming a group | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| Waiting for the vote | 0.268 | 0.220 | 0.372 | 0.521 | 0.533 |
| Other waits | 0.000 | 0.184 | 0.161 | 0.310 | 0.215 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 28.9% (20.7%) | 10.4% (9.2%) | 0.1% (0.1%) | 5.2% (4.8%) | 55.3% (65.2%) |
| Coordinators | 47.1% (49.3%) | 31.8% (29.9%) | 0.3% (0.2%) | 4.8% (5.5%) | 15.9% (15.1%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.54 | 1.18 | 6.08 | 0.68 | 35,543 |
| decider | 0.72 | 0.73 | 1.06 | 0.24 | 1,741 |
| each of 4 fronts | 0.49 | 0.54 | 1.00 | 0.23 | 1,283 |
| each of 4 gateways | 0.24 | 0.17 | 0.89 | 0.31 | 436 |
| API | 0.20 | 0.47 | 1.01 | 0.02 | 1,039 |
| ranks | 1.03 | 0.65 | 5.40 | 0.40 | 20,375 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 24% | 1.11 | 70% (62%) | 7% |
| view delivered | 33% | 1.16 | 53% (42%) | 9% |
| regroup | 16% | 1.06 | 42% (37%) | 7% |
| step committed | 21% | 1.10 | 56% (47%) | 8% |
| storm acknowledged | 13% | 1.06 | 35% (34%) | 26% |
| restart | 25% | 1.11 | 47% (42%) | 0% |
| rejoin | 25% | 1.14 | 75% (45%) | 0% |

**The coordinators' machines were nearly full before anything failed.** In a calm, each front took 0.4 to 0.9 of a core, and the slowest machine had 0.8 of its 8 cores idle. Then:

- A pod of 1,024 hosts was dark for 35 s, with no verdict. A hang in that time was named after 21 s.
- **After the pod had returned, its replicas were sat out 16 more times,** always by the two busiest coordinators, as "silent on both networks". Steps took 15 s. The checker
  took each for the pod's doing, since those replicas had not trained twice in between. It now excuses a sit-out only until the replica is admitted.
- **When every rank raised, the verdict took 3.3 s, and no plan came in 146 s.** The deciders heard of the deaths replica by replica. They admitted 13 replicas that were still healing, and asked them for a save
  eight times. The checker's allowance for such a save is what let that pass.
- [Following up the first verdict](counting-a-storm.md) took minutes of a core on every coordinator.

So machines were busy, and the work is to give the coordinator less to do for each heartbeat, each exit and each view. Under a global batch it is to change how ranks take over a lost share.

## The second questions

4. With a keeper for the urgent lane, one record for a host's deaths, rounds of orders and spare places in a pipeline, what do the same runs show?
5. Does the keeper lose nothing through lost disks and a loss of power, under storms of ten times the size (`coordinator-outages`)?

## After the large changes

These ran once each on `dd476d06`, on machines like the first runs' but not the same ones. Less of their time was stolen, which flatters the CPU figures. Every check that was on held,
no host was named twice, no sound replica sat out, and none of 96 million acknowledged events was lost.

| | Before | After | Target |
|---|---|---|---|
| Forty faults: the last dead host or port is named; the last hang | 11.4; 14.7 | 6.5; 11.1 | 6; 15 |
| The survivors lose, in the faults' step; in all | 10.8; 22.9 | 5.0; 17.4 | 8 |
| Urgent acknowledgements then, slowest 1% | 2.4 | 0.2 | 1 |
| Every rank raises, at 24,576 ranks: verdict; plan | 0.3; 15.2 | 0.15; 3.6 | 3; 5 |
| At 131,072 ranks | 3.3; none in 146 | 1.1; 17.1 | 3; 5 |
| Urgent acknowledgements then, slowest 1% | 156 | 4.9 to 5.8 | 1 |
| A dark pod of 1,024 hosts is named | Never | 7.1 | 10 |
| A coordinator of 16,384 hosts in a calm, cores | About 3 | 1.2 to 1.7 | 2 |
| A dead GPU early in a step, under a global batch, costs at 131,072 ranks | 4.8 | 0.9 | 1.5 |
| A dead host in the middle of a step, at 24,576 ranks | 6.3 | 3.6 | 1.5 |

`coordinator-outages` named its hosts in 0.1 and 3.6 s through lost disks. After all five coordinators had lost power, the two faults of that time were named 9 s after their return.
`whole-job` now has its rollback, 0.2 s after the request.

### 131,072 ranks

The slowest acknowledgements are those of the dark pod, which could reach nobody. Its "plan" and "rejoin" are those of the later full restart.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu | 3.7 | 0.35 | 37.28 | 0 | 0.96 | 0.00 | 0.90 | 0.33 |
| host | 4.8 | 3.70 | 89.91 | 0 | 4.62 | 0.00 | 3.95 | 0.33 |
| pod | 9.2 | 7.06 | 226.96 | 60 | 5.95 | 0.00 | 5.86 | 0.47 |
| hang | 8.2 | 11.40 | 82.69 | 183 | 11.16 | 0.00 | 8.63 | 0.44 |
| raise | -0.0 | 1.14 | 69.01 | 0 | 69.77 | 0.00 | 58.91 | 0.33 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (1) | host_crash (1) | switch_down (1) | gpu_hang (1) | common_cause (1) |
|---|---|---|---|---|---|
| symptom | 0.28, 0.38, 0.68 (0.00) | 1.17, 1.29, 1.62 (0.00) | 1.04, 1.16, 1.51 (0.00) | 2.98, 3.12, 3.43 (0.00) | 0.31, 0.45, 0.62 (0.00) |
| detection | 0.06, 0.06, 0.06 (0.00) | 0.98, 0.98, 0.98 (0.00) | 0.87, 0.87, 0.87 (0.00) | 2.79, 2.79, 2.79 (1.00) | 0.04, 0.04, 0.04 (0.00) |
| sit-out | 0.44, 0.49, 0.49 (0.00) | 1.21, 1.30, 1.30 (0.00) | 1.53, 1.62, 1.62 (0.00) | 3.19, 3.26, 3.26 (1.00) | 0.25, 0.49, 0.49 (0.00) |
| view delivered | 0.43, 0.57, 1.43 (0.00) | 1.26, 1.42, 1.88 (0.00) | 1.10, 1.30, 41.64 (0.00) | 3.05, 3.19, 3.74 (1.00) | 0.91, 1.38, 3.70 (0.00) |
| regroup | 1.35, 1.44, 1.59 (0.70) | 2.21, 2.46, 2.59 (0.70) | 2.67, 2.80, 46.02 (0.70) | 4.14, 4.23, 4.34 (1.70) | 59.20, 59.25, 59.44 (0.70) |
| step committed | 6.83, 6.93, 7.05 (6.49) | 9.08, 9.13, 9.24 (5.46) | 6.83, 6.88, 6.98 (1.15) | 7.64, 7.70, 7.84 (2.15) | 69.07, 69.14, 69.35 (10.21) |
| verdict | 0.44, 0.49, 0.49 (0.00) | 3.76, 3.79, 3.79 (0.00) | 7.22, 7.67, 7.67 (0.00) | 11.63, 11.73, 11.73 (1.00) | 1.24, 1.44, 1.44 (0.00) |
| plan | 0.44, 0.49, 0.49 (0.00) | 50.72, 50.97, 50.97 (0.00) | 175.33, 175.78, 175.78 (0.00) | 51.22, 51.23, 51.23 (1.00) | 17.39, 17.83, 17.83 (0.00) |
| storm acknowledged | 62.12, 63.81, 64.39 (60.00) | - | 62.91, 64.52, 65.08 (60.00) | - | 62.25, 63.75, 64.27 (60.00) |
| restart | 0.20, 0.23, 0.23 (0.00) | 50.65, 50.66, 50.66 (0.00) | 175.58, 175.98, 177.50 (0.00) | 51.06, 51.07, 51.08 (1.00) | 17.64, 18.04, 19.56 (0.00) |
| rejoin | 37.29, 37.33, 37.35 (30.00) | 89.94, 89.94, 89.94 (30.00) | 227.01, 227.08, 227.29 (30.00) | 82.69, 82.72, 82.75 (31.00) | 69.07, 69.14, 69.35 (30.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 135,025 | 2,435 | 38,968 | 38,968 |
| A bulk batch is acknowledged | 1,326,363 | 152 | 2,896 | 11,585 |
| The simulator wakes a rank late by | 9,792,594 | 2 | 27 | 609 |
| The simulator wakes an agent late by | 18,164,855 | 1 | 32 | 2,896 |
| A packed rank begins a step late by, and makes up | 653,480 | 362 | 861 | 861 |
| A step with no new view | 28 | 10,093 | 10,758 | 10,758 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | switch_down | gpu_hang | common_cause |
|---|---|---|---|---|---|---|
| Computing | 10.017 | 8.826 | 8.969 | 11.810 | 9.872 | 23.909 |
| Sending gradients | 0.200 | 0.185 | 0.213 | 0.428 | 0.267 | 0.195 |
| Waiting for its own replica | 0.573 | 0.693 | 0.861 | 1.110 | 0.590 | 0.716 |
| Waiting for twins' gradients | 0.168 | 0.415 | 3.284 | 0.948 | 3.631 | 0.338 |
| Forming a group | 0.000 | 0.000 | 0.000 | 0.000 | 0.333 | 0.000 |
| Waiting for the vote | 0.247 | 0.390 | 0.265 | 0.217 | 0.260 | 0.321 |
| Other waits | 0.368 | 0.000 | 0.186 | 1.465 | 0.784 | 5.321 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 19.0% (15.8%) | 8.9% (6.8%) | 0.1% (0.0%) | 2.2% (1.9%) | 69.7% (75.5%) |
| Coordinators | 35.2% (20.3%) | 27.8% (24.2%) | 0.4% (0.2%) | 1.3% (0.7%) | 35.3% (54.7%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.24 | 0.86 | 6.27 | 0.23 | 27,092 |
| decider | 0.68 | 0.35 | 1.00 | 0.07 | 1,005 |
| each of 4 fronts | 0.35 | 0.27 | 0.99 | 0.10 | 681 |
| each of 4 gateways | 0.11 | 0.06 | 0.86 | 0.06 | 179 |
| keeper | 0.10 | 0.02 | 0.75 | 0.05 | 80 |
| API | 0.04 | 0.06 | 1.04 | 0.01 | 133 |
| ranks | 0.46 | 0.52 | 4.43 | 0.13 | 14,540 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 16% | 1.06 | 65% (63%) | 7% |
| view delivered | 26% | 1.12 | 53% (42%) | 14% |
| regroup | 13% | 1.04 | 39% (37%) | 13% |
| step committed | 17% | 1.06 | 40% (34%) | 12% |
| storm acknowledged | 11% | 1.02 | 23% (22%) | 19% |
| restart | 15% | 1.08 | 31% (37%) | 3% |
| rejoin | 11% | 1.04 | 38% (33%) | 4% |

**Machines now mostly wait, except when every rank raises.** Then 97,000 urgent batches came in 20 s, six from each host, and the fronts were full. The deciders knew of all the deaths only after 11.7 s.

## The last questions

6. Over thirty faults of a fleet's mix, at 131,072 ranks and at 24,576 with and without a global batch, what do the survivors lose, and what is the goodput? Is every verdict true and in time?
7. Do the five scenarios at the limits hold on the finished code, `network-outages` among them?
