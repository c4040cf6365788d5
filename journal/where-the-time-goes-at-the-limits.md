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

## The last runs

No machine was chosen for its speed, and none was profiled. Simulated ranks are now charged 0.022 s a step for their checks, as timed on an H200, and were charged 0.073 s.
**That alone adds half a point to goodput, and is no gain of the product's.** The mixes at 24,576 ranks have other faults than 0.4.0's had, of the same kinds.

| Dead GPUs, hosts and ports: mean, worst | 0.4.0 | Now | In steps with a new view | Limit | Target |
|---|---|---|---|---|---|
| 24,576 ranks | 1.54, 4.06 | 0.96, 4.18 | 0.60, 2.94 | 0.14, 0.49 | 0.3, 2 |
| With a global batch | 5.91, 8.20 | 3.31, 6.49 | 3.00, 6.24 | 0.35, 0.70 | 1.5, 4 |
| 131,072 ranks, with 0.21 s a step of lateness taken off (0.42 s for 0.4.0) | 2.90, 7.85 | 2.04, 7.15 | 1.24, 4.92 | 0.16, 0.56 | 0.5, 3 |
| The same with that lateness left in | | 2.79, 9.71 | | | |

### Thirty faults at 131,072 ranks

`benchmarks/largest_mix.toml` ran on `ce7b5b48`, with 60 machines for hosts. Every check that was on held, and none of 313 million events was lost. One wait for storage had its verdict only after 51 s.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| host_crash.0 | 6.0 | 4.80 | 79.66 | 0 | 2.10 | 0.64 | 1.06 | 0.12 |
| host_crash.1 | 3.6 | 3.93 | 81.53 | 0 | 0.11 | 0.64 | -0.11 | 0.12 |
| host_crash.2 | 7.5 | 4.59 | 83.21 | 0 | 1.70 | 0.64 | 1.20 | 0.12 |
| gpu_fatal.3 | 7.6 | 1.05 | 37.25 | 0 | 1.77 | 0.64 | 0.61 | 0.12 |
| gpu_hang.4 | 0.8 | 19.63 | 79.74 | 0 | 5.92 | 0.64 | 5.02 | 0.12 |
| nic_down.5 | 0.5 | 5.13 | 89.34 | 0 | 1.78 | 0.64 | 0.56 | 0.12 |
| maintenance.6 | -13.2 | - | 48.73 | 0 | 1.89 | 0.64 | 1.16 | 0.12 |
| rank_crash.7 | 9.2 | 1.07 | 36.56 | 0 | 4.54 | 0.64 | 3.97 | 0.29 |
| gpu_fatal.8 | 5.9 | 1.14 | 36.27 | 0 | 0.46 | 0.64 | 0.08 | 0.12 |
| gpu_fatal.9 | 3.9 | 0.75 | 27.89 | 0 | 1.17 | 0.64 | 0.51 | 0.12 |
| gpu_fatal.10 | 3.2 | 0.96 | 29.15 | 0 | 1.66 | 0.64 | 0.88 | 0.12 |
| switch_down.11 | 8.9 | 4.44 | 86.67 | 0 | 1.98 | 0.64 | 1.66 | 0.12 |
| maintenance.12 | -19.3 | - | 51.24 | 0 | 0.02 | 0.64 | -0.51 | 0.12 |
| gpu_hang.13 | 6.3 | 10.89 | 90.49 | 0 | 1.59 | 0.64 | 0.79 | 0.12 |
| gpu_fatal.15 | 0.5 | 1.19 | 33.32 | 0 | 3.13 | 0.64 | 1.87 | 0.12 |
| rank_crash.16 | 5.6 | 0.94 | 36.63 | 0 | 1.10 | 0.64 | 0.46 | 0.12 |
| gpu_hang.17 | 3.3 | 10.90 | 83.91 | 0 | 0.54 | 0.64 | -0.03 | 0.12 |
| maintenance.18 | -15.7 | - | 50.83 | 0 | 0.81 | 0.64 | -0.02 | 0.12 |
| storage_wait.19 | 8.2 | - | - | 0 | 3.96 | 0.64 | 3.17 | 0.23 |
| nic_down.20 | 7.3 | 3.58 | 89.51 | 0 | 0.41 | 0.64 | 0.31 | 0.12 |
| rank_crash.22 | 0.3 | 1.77 | 33.68 | 0 | 3.34 | 0.64 | 2.61 | 0.12 |
| nic_down.23 | 4.2 | 3.64 | 82.19 | 0 | 0.43 | 0.64 | 0.06 | 0.12 |
| host_crash.24 | 0.9 | 6.61 | 86.15 | 0 | 0.56 | 0.64 | 0.02 | 0.12 |
| gpu_hang.25 | 8.1 | 10.96 | 80.91 | 0 | 3.87 | 0.64 | 2.91 | 0.19 |
| storage_wait.26 | 0.4 | - | - | 0 | 1.43 | 0.64 | 0.09 | 0.12 |
| host_crash.28 | 8.4 | 4.14 | 82.68 | 0 | 3.19 | 0.64 | 2.01 | 0.12 |
| gpu_fatal.29 | 9.5 | 1.77 | 36.95 | 0 | 7.15 | 2.56 | 4.92 | 0.56 |

**Each kind's mean and worst, in seconds**

| Kind | Named | Lost | Lateness taken off that | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|---|
| host_crash (5) | 4.81, 6.61 | 1.53, 3.19 | 0.64, 0.64 | 0.84, 2.01 | 0.12, 0.12 | 0.00, 0.00 |
| gpu_fatal (6) | 1.14, 1.77 | 2.56, 7.15 | 0.96, 2.56 | 1.48, 4.92 | 0.19, 0.56 | 0.00, 0.00 |
| gpu_hang (4) | 13.10, 19.63 | 2.98, 5.92 | 0.64, 0.64 | 2.17, 5.02 | 0.14, 0.19 | 0.00, 0.00 |
| nic_down (3) | 4.12, 5.13 | 0.87, 1.78 | 0.64, 0.64 | 0.31, 0.56 | 0.12, 0.12 | 0.00, 0.00 |
| maintenance (3) | - | 0.91, 1.89 | 0.64, 0.64 | 0.21, 1.16 | 0.12, 0.12 | 0.00, 0.00 |
| rank_crash (3) | 1.26, 1.77 | 2.99, 4.54 | 0.64, 0.64 | 2.35, 3.97 | 0.18, 0.29 | 0.00, 0.00 |
| switch_down (1) | 4.44, 4.44 | 1.98, 1.98 | 0.64, 0.64 | 1.66, 1.66 | 0.12, 0.12 | 0.00, 0.00 |
| storage_wait (2) | - | 2.69, 3.96 | 0.64, 0.64 | 1.63, 3.17 | 0.17, 0.23 | 0.00, 0.00 |
| Dead GPUs, hosts and ports (17) | 2.77, 6.61 | 2.04, 7.15 | 0.75, 2.56 | 1.24, 4.92 | 0.16, 0.56 | 0.00, 0.00 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.265 s: plain 9.978, checks 0.022, vote 0.002, unexplained 0.213, repeats 0.041, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 3.83, gpu_hang 4.25, host_crash 1.88, maintenance 1.19, nic_down 0.88, rank_crash 3.84, slow_link 2.56, storage_wait 3.55, switch_down 1.99 |
| This run's own goodput | 90.06% |
| At 5 faults an hour, of 2.75 s each | 96.83% |
| The same without the calm step's unexplained part | 98.89% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | host_crash (5) | gpu_fatal (6) | gpu_hang (4) | nic_down (3) | maintenance (3) | rank_crash (3) | switch_down (1) | storage_wait (2) |
|---|---|---|---|---|---|---|---|---|
| symptom | 1.24, 1.38, 3.47 (0.00) | 0.86, 1.04, 2.44 (0.00) | 2.68, 2.84, 3.45 (0.00) | 0.92, 1.05, 2.03 (0.00) | 16.42, 16.58, 20.48 (0.00) | 0.40, 0.57, 1.52 (0.00) | 1.16, 1.32, 1.75 (0.00) | 3.06, 3.22, 4.42 (0.00) |
| detection | 0.98, 0.98, 2.37 (0.00) | 0.27, 0.27, 0.47 (0.00) | 2.42, 2.42, 2.68 (1.00) | 0.70, 0.70, 0.76 (0.00) | 16.20, 16.20, 19.53 (0.00) | 0.18, 0.18, 0.22 (0.00) | 0.93, 0.93, 0.93 (0.00) | 1.13, 1.13, 2.90 (1.00) |
| sit-out | 1.81, 1.81, 2.97 (0.00) | 1.18, 1.58, 6.19 (0.00) | 3.09, 3.16, 3.24 (1.00) | 1.34, 1.37, 10.49 (0.00) | 16.85, 16.85, 20.30 (0.00) | 0.71, 0.71, 0.95 (0.00) | 1.42, 1.45, 1.45 (0.00) | 3.61, 3.61, 3.80 (1.00) |
| view delivered | 1.34, 1.59, 5.35 (0.00) | 0.97, 1.30, 4.96 (0.00) | 2.79, 3.09, 4.37 (1.00) | 1.01, 1.26, 3.54 (0.00) | 16.51, 16.82, 21.85 (0.00) | 0.47, 0.73, 4.32 (0.00) | 1.26, 1.52, 2.68 (0.00) | 3.14, 3.41, 5.02 (1.00) |
| regroup | 2.63, 3.05, 4.97 (0.70) | 2.46, 2.68, 12.17 (0.70) | 4.06, 4.17, 6.27 (1.70) | 2.20, 2.82, 3.43 (0.70) | 17.66, 17.85, 21.55 (0.70) | 2.11, 3.49, 12.32 (0.70) | 2.44, 2.58, 2.79 (0.70) | 5.04, 5.09, 11.05 (1.70) |
| step committed | 5.61, 5.73, 9.89 (4.02) | 5.85, 5.94, 11.28 (5.07) | 6.27, 6.37, 15.17 (5.20) | 6.36, 6.45, 10.97 (5.78) | 26.42, 26.50, 29.92 (25.68) | 5.30, 5.39, 11.88 (4.38) | 3.30, 3.40, 3.61 (1.10) | 7.89, 8.04, 10.71 (5.75) |
| verdict | 4.73, 4.82, 6.83 (0.00) | 1.18, 1.67, 6.19 (0.00) | 11.00, 11.43, 21.50 (1.00) | 4.02, 6.88, 10.49 (0.00) | - | 1.30, 1.36, 2.19 (0.00) | 4.58, 4.78, 4.78 (0.00) | - |
| plan | 51.49, 51.73, 52.46 (0.00) | 1.18, 1.67, 6.19 (0.00) | 51.37, 51.60, 52.76 (1.00) | 50.43, 50.61, 50.86 (0.00) | 16.94, 17.03, 21.32 (0.00) | 1.30, 1.36, 2.19 (0.00) | 52.68, 52.80, 52.80 (0.00) | - |
| storm acknowledged | 64.48, 66.11, 75.77 (60.00) | 63.15, 64.68, 90.13 (60.00) | 64.70, 66.27, 67.94 (60.00) | 62.78, 64.37, 65.17 (60.00) | - | 62.77, 64.28, 83.25 (60.00) | 63.01, 64.97, 65.80 (60.00) | 64.93, 66.61, 67.51 (60.00) |
| restart | 51.33, 51.38, 52.00 (0.00) | 0.73, 0.80, 2.12 (0.00) | 51.23, 51.24, 52.41 (1.00) | 50.26, 50.30, 50.47 (0.00) | 16.98, 17.85, 21.03 (0.00) | 0.94, 1.13, 3.83 (0.00) | 52.45, 52.46, 52.47 (0.00) | - |
| rejoin | 82.71, 82.73, 86.20 (25.00) | 34.80, 34.92, 37.93 (25.00) | 82.42, 82.46, 90.57 (26.00) | 89.36, 89.38, 89.69 (25.00) | 50.85, 50.92, 51.36 (25.00) | 36.60, 36.64, 36.82 (25.00) | 86.69, 86.73, 86.74 (25.00) | - |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 71,167 | 91 | 8,192 | 19,484 |
| A bulk batch is acknowledged | 6,685,922 | 512 | 6,889 | 55,109 |
| The simulator wakes a rank late by | 22,385,284 | 2 | 45 | 1,722 |
| The simulator wakes an agent late by | 45,233,059 | 1 | 108 | 9,742 |
| A packed rank begins a step late by, and makes up | 1,724,864 | 362 | 861 | 861 |
| A step with no new view | 54 | 10,458 | 10,986 | 10,986 |

**What ranks did in a step, in seconds**

|  | No new view | host_crash | gpu_fatal | gpu_hang | nic_down | maintenance | rank_crash | switch_down | storage_wait |
|---|---|---|---|---|---|---|---|---|---|
| Computing | 8.555 | 8.140 | 8.277 | 8.212 | 8.448 | 8.355 | 8.444 | 8.675 | 8.382 |
| Sending gradients | 0.191 | 0.243 | 0.229 | 0.244 | 0.192 | 0.200 | 0.213 | 0.381 | 0.306 |
| Waiting for its own replica | 0.966 | 1.145 | 1.237 | 1.106 | 1.078 | 1.134 | 1.087 | 0.861 | 1.125 |
| Waiting for twins' gradients | 0.310 | 0.416 | 0.576 | 0.903 | 0.410 | 0.337 | 0.631 | 0.525 | 0.511 |
| Forming a group | 0.000 | 0.079 | 0.183 | 0.403 | 0.050 | 0.000 | 0.331 | 0.440 | 0.428 |
| Waiting for the vote | 0.461 | 0.718 | 0.528 | 0.632 | 0.515 | 0.403 | 0.982 | 0.435 | 0.941 |
| Other waits | 0.001 | 0.496 | 0.297 | 0.326 | 0.038 | 0.000 | 0.495 | 0.808 | 0.442 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 26.6% (20.1%) | 10.1% (8.7%) | 0.1% (0.1%) | 8.5% (8.1%) | 54.7% (63.0%) |
| Coordinators | 42.7% (41.6%) | 29.2% (28.4%) | 0.4% (0.3%) | 5.4% (5.4%) | 22.2% (24.4%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.57 | 1.25 | 4.19 | 0.61 | 90,456 |
| decider | 0.68 | 0.63 | 1.01 | 0.18 | 3,654 |
| each of 4 fronts | 0.37 | 0.34 | 0.82 | 0.17 | 1,984 |
| each of 4 gateways | 0.17 | 0.16 | 1.00 | 0.15 | 942 |
| keeper | 0.08 | 0.06 | 0.40 | 0.06 | 375 |
| API | 0.44 | 0.52 | 1.02 | 0.02 | 2,830 |
| ranks | 0.86 | 0.58 | 3.58 | 0.37 | 43,819 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 18% | 1.07 | 71% (60%) | 11% |
| view delivered | 26% | 1.11 | 67% (48%) | 17% |
| regroup | 9% | 1.03 | 53% (47%) | 10% |
| step committed | 15% | 1.05 | 57% (48%) | 7% |
| storm acknowledged | 10% | 1.01 | 40% (39%) | 11% |
| restart | 14% | 1.08 | 75% (51%) | 0% |
| rejoin | 20% | 1.12 | 63% (47%) | 0% |

### Thirty faults at 24,576 ranks

`bench job --size full --standby 4 --mix 30 --every 3 --lose some --seed 31` drew them, with a `--kind` for each but wrong numbers. They ran on `ce7b5b48`, and with `--microbatches 32` on `808119a9`, each with
12 machines for hosts. None of 59 million events was lost in either. **Both failed the check of switches,** for [a fault of the simulator's](bugs/simulator/real-processes-knew-no-spares-switch.md), and no other.
Files were copied to the second run's machines once, some 850 s into it.

**Each kind's mean and worst, in seconds**

| Kind | Named | Lost | Lateness taken off that | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|---|
| maintenance (3) | - | 0.60, 0.89 | 0.00, 0.00 | 0.22, 0.54 | 0.12, 0.12 | 0.00, 0.00 |
| host_crash (5) | 3.87, 4.34 | 0.48, 1.27 | 0.00, 0.00 | 0.21, 0.84 | 0.12, 0.12 | 0.00, 0.00 |
| gpu_fatal (6) | 0.25, 0.32 | 1.46, 4.18 | 0.00, 0.00 | 1.04, 2.94 | 0.18, 0.49 | 0.00, 0.00 |
| nic_down (3) | 3.15, 3.20 | 0.61, 0.84 | 0.00, 0.00 | 0.34, 0.51 | 0.12, 0.12 | 0.00, 0.00 |
| storage_wait (2) | - | 2.15, 4.09 | 0.00, 0.00 | 1.88, 3.76 | 0.71, 1.30 | 0.00, 0.00 |
| rank_crash (3) | 0.82, 0.94 | 1.10, 1.35 | 0.00, 0.00 | 0.66, 0.91 | 0.12, 0.12 | 0.00, 0.00 |
| gpu_hang (4) | 10.67, 11.30 | 1.11, 1.48 | 0.00, 0.00 | 0.65, 1.11 | 0.12, 0.12 | 0.00, 0.00 |
| switch_down (1) | 3.84, 3.84 | 0.07, 0.07 | 0.00, 0.00 | -0.16, -0.16 | 0.12, 0.12 | 0.00, 0.00 |
| Dead GPUs, hosts and ports (17) | 1.93, 4.34 | 0.96, 4.18 | 0.00, 0.00 | 0.60, 2.94 | 0.14, 0.49 | 0.00, 0.00 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.011 s: plain 9.978, checks 0.022, vote 0.002, unexplained 0.000, repeats 0.000, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 2.63, gpu_hang 2.01, host_crash 1.20, maintenance 0.87, nic_down 1.22, rank_crash 1.99, slow_link 2.00, storage_wait 3.05, switch_down 0.12 |
| This run's own goodput | 94.57% |
| At 5 faults an hour, of 1.73 s each | 99.43% |
| The same without the calm step's unexplained part | 99.43% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | maintenance (3) | host_crash (5) | gpu_fatal (6) | nic_down (3) | storage_wait (2) | rank_crash (3) | gpu_hang (4) | switch_down (1) |
|---|---|---|---|---|---|---|---|---|
| symptom | 14.16, 14.27, 26.34 (0.00) | 1.17, 1.29, 2.82 (0.00) | 0.33, 0.48, 1.32 (0.00) | 0.68, 0.82, 1.70 (0.00) | 2.60, 2.73, 3.11 (0.00) | 0.34, 0.47, 0.86 (0.00) | 2.30, 2.42, 3.18 (0.00) | 0.92, 1.04, 1.25 (0.00) |
| detection | 13.99, 13.99, 19.85 (0.00) | 1.03, 1.03, 2.46 (0.00) | 0.14, 0.14, 0.24 (0.00) | 0.56, 0.56, 0.72 (0.00) | 2.45, 2.45, 2.46 (1.00) | 0.19, 0.19, 0.25 (0.00) | 2.14, 2.14, 2.65 (1.00) | 0.76, 0.76, 0.76 (0.00) |
| sit-out | 14.06, 14.08, 19.96 (0.00) | 1.18, 2.52, 6.10 (0.00) | 0.24, 0.27, 6.22 (0.00) | 0.61, 0.64, 6.38 (0.00) | 2.52, 4.25, 6.02 (1.00) | 0.27, 0.97, 6.14 (0.00) | 2.20, 2.54, 5.85 (1.00) | 0.88, 1.06, 1.06 (0.00) |
| view delivered | 14.22, 14.40, 22.38 (0.00) | 1.22, 1.35, 2.96 (0.00) | 0.36, 0.64, 2.94 (0.00) | 0.75, 0.94, 2.65 (0.00) | 2.62, 2.80, 3.18 (1.00) | 0.37, 0.57, 1.77 (0.00) | 2.35, 2.52, 3.77 (1.00) | 0.96, 1.15, 1.70 (0.00) |
| regroup | 15.10, 15.21, 21.69 (0.70) | 2.12, 2.40, 3.56 (0.70) | 1.45, 1.50, 2.51 (0.70) | 1.77, 1.81, 2.58 (0.70) | 3.63, 3.71, 4.01 (1.70) | 1.55, 1.59, 3.07 (0.70) | 3.32, 3.62, 4.02 (1.70) | 1.89, 1.99, 2.07 (0.70) |
| step committed | 23.82, 23.85, 30.31 (23.80) | 4.19, 4.22, 8.54 (4.13) | 5.32, 5.37, 10.34 (4.97) | 6.23, 6.28, 8.29 (5.53) | 5.15, 5.19, 5.94 (3.89) | 6.15, 6.21, 9.47 (5.64) | 7.85, 7.96, 11.10 (7.14) | 4.47, 4.50, 4.53 (4.46) |
| verdict | - | 3.78, 4.57, 6.10 (0.00) | 0.24, 0.27, 6.22 (0.00) | 3.13, 3.14, 6.38 (0.00) | - | 0.91, 1.20, 6.14 (0.00) | 10.62, 10.83, 11.31 (1.00) | 3.89, 4.97, 4.97 (0.00) |
| plan | 14.45, 14.58, 20.22 (0.00) | 50.74, 50.77, 51.34 (0.00) | 0.24, 0.27, 6.22 (0.00) | 50.13, 50.24, 50.42 (0.00) | - | 0.91, 1.20, 6.14 (0.00) | 50.40, 50.45, 50.85 (1.00) | 52.28, 52.31, 52.31 (0.00) |
| storm acknowledged | - | 61.61, 61.94, 64.21 (60.00) | 60.83, 61.16, 63.49 (60.00) | 61.12, 61.42, 63.30 (60.00) | 63.01, 63.35, 64.52 (60.00) | 61.01, 61.33, 61.58 (60.00) | 62.66, 62.98, 64.48 (60.00) | 61.54, 61.96, 62.53 (60.00) |
| restart | 14.51, 14.73, 21.98 (0.00) | 50.73, 50.77, 51.34 (0.00) | 0.24, 0.32, 0.68 (0.00) | 50.10, 50.27, 50.56 (0.00) | - | 0.86, 0.93, 1.08 (0.00) | 50.40, 50.44, 50.96 (1.00) | 52.27, 52.29, 52.29 (0.00) |
| rejoin | 44.12, 44.13, 51.06 (25.00) | 83.62, 83.64, 87.00 (25.00) | 32.20, 32.21, 36.19 (25.00) | 80.96, 80.97, 84.37 (25.00) | - | 33.21, 33.27, 37.27 (25.00) | 79.67, 79.69, 85.50 (26.00) | 86.50, 86.53, 86.59 (25.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 12,885 | 23 | 1,024 | 4,096 |
| A bulk batch is acknowledged | 5,007,836 | 304 | 609 | 4,871 |
| The simulator wakes a rank late by | 3,986,570 | 2 | 32 | 861 |
| The simulator wakes an agent late by | 10,890,891 | 1 | 108 | 4,096 |
| A packed rank begins a step late by, and makes up | 314,512 | 256 | 724 | 861 |
| A step with no new view | 48 | 10,100 | 10,742 | 10,742 |

**What ranks did in a step, in seconds**

|  | No new view | maintenance | host_crash | gpu_fatal | nic_down | storage_wait | rank_crash | gpu_hang | switch_down |
|---|---|---|---|---|---|---|---|---|---|
| Computing | 8.733 | 8.577 | 8.778 | 8.310 | 8.653 | 8.760 | 8.676 | 8.656 | 8.658 |
| Sending gradients | 0.198 | 0.188 | 0.210 | 0.218 | 0.198 | 0.301 | 0.212 | 0.232 | 0.212 |
| Waiting for its own replica | 0.867 | 1.058 | 0.803 | 1.236 | 1.035 | 0.841 | 0.862 | 0.946 | 0.840 |
| Waiting for twins' gradients | 0.112 | 0.131 | 0.171 | 0.260 | 0.252 | 0.177 | 0.171 | 0.304 | 0.091 |
| Forming a group | 0.000 | 0.000 | 0.084 | 0.125 | 0.000 | 0.266 | 0.260 | 0.156 | 0.000 |
| Waiting for the vote | 0.279 | 0.300 | 0.190 | 0.332 | 0.258 | 1.148 | 0.227 | 0.335 | 0.149 |
| Other waits | 0.000 | 0.000 | 0.053 | 0.061 | 0.018 | 0.284 | 0.148 | 0.117 | 0.000 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 27.6% (21.7%) | 11.6% (10.5%) | 0.1% (0.0%) | 8.9% (8.8%) | 51.8% (58.9%) |
| Coordinators | 19.8% (20.1%) | 15.7% (15.6%) | 0.3% (0.3%) | 9.7% (10.3%) | 54.5% (53.6%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.85 | 1.50 | 4.43 | 0.69 | 19,744 |
| decider | 0.39 | 0.31 | 0.94 | 0.04 | 1,688 |
| each of 4 fronts | 0.10 | 0.09 | 0.89 | 0.03 | 459 |
| each of 4 gateways | 0.11 | 0.11 | 0.97 | 0.02 | 571 |
| keeper | 0.03 | 0.01 | 0.21 | 0.01 | 79 |
| API | 0.10 | 0.12 | 1.07 | 0.01 | 607 |
| ranks | 0.71 | 0.48 | 2.71 | 0.36 | 6,704 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 25% | 1.03 | 70% (65%) | 13% |
| view delivered | 28% | 1.04 | 70% (57%) | 12% |
| regroup | 19% | 1.02 | 58% (52%) | 13% |
| step committed | 31% | 1.03 | 61% (53%) | 17% |
| storm acknowledged | 23% | 1.02 | 48% (44%) | 35% |
| restart | 24% | 1.02 | 65% (54%) | 0% |
| rejoin | 32% | 1.06 | 67% (53%) | 0% |

With the global batch:

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| maintenance.0 | -13.9 | - | 46.14 | 0 | 0.71 | 0.02 | 0.51 | 0.33 |
| host_crash.1 | 1.8 | 4.39 | 89.40 | 0 | 1.70 | 0.02 | 1.44 | 0.33 |
| host_crash.2 | 5.9 | 3.68 | 89.08 | 0 | 4.24 | 0.02 | 4.01 | 0.33 |
| gpu_fatal.3 | 9.4 | 0.18 | 40.81 | 0 | 5.34 | 0.02 | 4.67 | 0.70 |
| host_crash.4 | 8.1 | 3.68 | 85.64 | 0 | 5.39 | 0.02 | 4.68 | 0.33 |
| nic_down.5 | 7.2 | 3.12 | 83.23 | 0 | 4.14 | 0.02 | 3.72 | 0.33 |
| storage_wait.6 | 4.2 | - | - | 0 | 4.34 | 0.02 | 3.55 | 0.33 |
| rank_crash.7 | 0.9 | 0.59 | 31.47 | 0 | 2.36 | 0.02 | 2.11 | 0.33 |
| nic_down.8 | 2.5 | 3.13 | 87.28 | 0 | 0.87 | 0.02 | 0.39 | 0.33 |
| gpu_hang.9 | 4.7 | 10.94 | 85.99 | 0 | 3.37 | 0.02 | 3.20 | 0.33 |
| rank_crash.10 | 8.6 | 0.64 | 27.94 | 0 | 6.49 | 0.02 | 6.24 | 0.33 |
| gpu_hang.11 | -0.4 | 11.05 | 79.92 | 0 | 0.77 | 0.02 | 0.45 | 0.33 |
| gpu_fatal.12 | 3.7 | 0.16 | 27.33 | 0 | 1.00 | 0.02 | 0.60 | 0.33 |
| storage_wait.13 | 9.3 | - | - | 0 | 7.89 | 0.02 | 7.64 | 1.53 |
| host_crash.14 | 3.7 | 3.50 | 83.72 | 0 | 0.48 | 0.02 | 0.30 | 0.33 |
| gpu_hang.16 | 7.4 | 10.80 | 80.20 | 0 | 4.96 | 0.02 | 4.87 | 0.33 |
| rank_crash.18 | 4.4 | 0.84 | 27.79 | 0 | 2.05 | 0.02 | 1.80 | 0.33 |
| gpu_hang.19 | 1.0 | 10.43 | 83.99 | 0 | 0.27 | 0.02 | 0.24 | 0.33 |
| switch_down.20 | 5.5 | 3.86 | 82.73 | 0 | 3.61 | 0.02 | 3.58 | 0.33 |
| maintenance.21 | -11.8 | - | 45.62 | 0 | 3.05 | 0.02 | 2.59 | 0.33 |
| gpu_fatal.22 | 3.0 | 0.30 | 29.34 | 0 | 2.31 | 0.02 | 2.06 | 0.33 |
| gpu_fatal.24 | 6.7 | 0.29 | 27.57 | 0 | 4.25 | 0.02 | 4.34 | 0.33 |
| host_crash.25 | 7.4 | 3.71 | 82.09 | 0 | 3.86 | 0.02 | 3.71 | 0.33 |
| maintenance.26 | -19.3 | - | 54.37 | 0 | 0.64 | 0.02 | 0.36 | 0.33 |
| gpu_fatal.27 | 6.4 | 0.18 | 29.18 | 0 | 5.45 | 0.02 | 5.20 | 0.33 |
| nic_down.28 | 4.4 | 3.18 | 81.92 | 0 | 3.60 | 0.02 | 3.47 | 0.33 |
| gpu_fatal.29 | 1.3 | 0.24 | 30.83 | 0 | 2.69 | 0.05 | 2.20 | 0.33 |

**Each kind's mean and worst, in seconds**

| Kind | Named | Lost | Lateness taken off that | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|---|
| maintenance (3) | - | 1.47, 3.05 | 0.02, 0.02 | 1.15, 2.59 | 0.33, 0.33 | 0.00, 0.00 |
| host_crash (5) | 3.79, 4.39 | 3.13, 5.39 | 0.02, 0.02 | 2.83, 4.68 | 0.33, 0.33 | 0.00, 0.00 |
| gpu_fatal (6) | 0.22, 0.30 | 3.51, 5.45 | 0.02, 0.05 | 3.18, 5.20 | 0.39, 0.70 | 0.00, 0.00 |
| nic_down (3) | 3.14, 3.18 | 2.87, 4.14 | 0.02, 0.02 | 2.53, 3.72 | 0.33, 0.33 | 0.00, 0.00 |
| storage_wait (2) | - | 6.12, 7.89 | 0.02, 0.02 | 5.59, 7.64 | 0.93, 1.53 | 0.00, 0.00 |
| rank_crash (3) | 0.69, 0.84 | 3.63, 6.49 | 0.02, 0.02 | 3.38, 6.24 | 0.33, 0.33 | 0.00, 0.00 |
| gpu_hang (4) | 10.80, 11.05 | 2.34, 4.96 | 0.02, 0.02 | 2.19, 4.87 | 0.33, 0.33 | 0.00, 0.00 |
| switch_down (1) | 3.86, 3.86 | 3.61, 3.61 | 0.02, 0.02 | 3.58, 3.58 | 0.33, 0.33 | 0.00, 0.00 |
| Dead GPUs, hosts and ports (17) | 1.87, 4.39 | 3.31, 6.49 | 0.02, 0.05 | 3.00, 6.24 | 0.35, 0.70 | 0.00, 0.00 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.017 s: plain 9.978, checks 0.022, vote 0.002, unexplained 0.007, repeats 0.000, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 4.77, gpu_hang 2.76, host_crash 3.64, maintenance 1.74, nic_down 3.15, rank_crash 5.31, slow_link 2.05, storage_wait 6.96, switch_down 3.61 |
| This run's own goodput | 89.65% |
| At 5 faults an hour, of 3.91 s each | 99.06% |
| The same without the calm step's unexplained part | 99.13% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | maintenance (3) | host_crash (5) | gpu_fatal (6) | nic_down (3) | storage_wait (2) | rank_crash (3) | gpu_hang (4) | switch_down (1) |
|---|---|---|---|---|---|---|---|---|
| symptom | 14.57, 14.72, 23.22 (0.00) | 1.13, 1.31, 2.89 (0.00) | 0.32, 0.48, 1.43 (0.00) | 0.66, 0.79, 1.64 (0.00) | 2.50, 2.67, 3.29 (0.00) | 0.29, 0.47, 1.15 (0.00) | 2.52, 2.67, 3.16 (0.00) | 0.89, 1.03, 1.32 (0.00) |
| detection | 14.41, 14.41, 19.59 (0.00) | 0.97, 0.97, 2.19 (0.00) | 0.07, 0.07, 0.23 (0.00) | 0.51, 0.51, 0.62 (0.00) | 2.33, 2.33, 2.42 (1.00) | 0.11, 0.11, 0.29 (0.00) | 2.37, 2.37, 2.47 (1.00) | 0.73, 0.73, 0.73 (0.00) |
| sit-out | 14.47, 14.65, 19.69 (0.00) | 1.03, 2.25, 6.13 (0.00) | 0.25, 0.31, 6.33 (0.00) | 0.58, 0.66, 6.53 (0.00) | 2.39, 4.47, 6.45 (1.00) | 0.16, 0.24, 6.29 (0.00) | 2.42, 2.46, 5.97 (1.00) | 0.78, 0.79, 0.79 (0.00) |
| view delivered | 14.63, 14.91, 20.79 (0.00) | 1.15, 1.48, 3.84 (0.00) | 0.37, 0.64, 3.18 (0.00) | 0.73, 0.94, 2.24 (0.00) | 2.51, 2.77, 3.33 (1.00) | 0.33, 0.67, 1.79 (0.00) | 2.59, 2.83, 4.07 (1.00) | 0.94, 1.21, 1.56 (0.00) |
| regroup | 15.67, 16.04, 21.22 (0.70) | 2.40, 2.63, 7.48 (0.70) | 1.60, 2.05, 8.09 (0.70) | 2.11, 2.15, 8.59 (0.70) | 3.79, 4.06, 10.00 (1.70) | 1.52, 1.81, 6.81 (0.70) | 3.65, 3.84, 4.16 (1.70) | 1.97, 2.05, 2.19 (0.70) |
| step committed | 24.57, 24.72, 30.00 (24.11) | 6.85, 7.00, 9.56 (4.34) | 7.22, 7.31, 9.38 (5.17) | 8.08, 8.15, 9.30 (5.78) | 8.70, 8.80, 9.78 (4.10) | 6.55, 6.66, 10.45 (5.85) | 9.07, 9.13, 11.17 (7.34) | 8.08, 8.16, 8.28 (4.67) |
| verdict | - | 3.68, 4.39, 6.14 (0.00) | 0.25, 0.31, 6.33 (0.00) | 3.16, 3.17, 6.53 (0.00) | - | 0.65, 0.73, 6.29 (0.00) | 10.88, 10.91, 11.06 (1.00) | 3.86, 3.89, 3.89 (0.00) |
| plan | 14.82, 14.92, 19.80 (0.00) | 50.75, 50.78, 51.45 (0.00) | 0.25, 0.31, 6.33 (0.00) | 50.13, 50.16, 50.16 (0.00) | - | 0.65, 0.73, 6.29 (0.00) | 50.66, 50.69, 50.87 (1.00) | 52.20, 52.22, 52.22 (0.00) |
| storm acknowledged | - | 61.55, 61.92, 63.20 (60.00) | 60.73, 61.07, 61.62 (60.00) | 61.03, 61.36, 61.77 (60.00) | 62.91, 63.26, 63.75 (60.00) | 60.73, 61.16, 61.61 (60.00) | 62.78, 63.10, 63.78 (60.00) | 61.12, 61.45, 61.76 (60.00) |
| restart | 15.11, 16.14, 20.74 (0.00) | 50.75, 50.79, 51.55 (0.00) | 0.21, 0.31, 0.65 (0.00) | 50.11, 50.18, 50.87 (0.00) | - | 0.64, 0.92, 1.29 (0.00) | 50.64, 50.67, 50.77 (1.00) | 52.18, 52.23, 52.23 (0.00) |
| rejoin | 46.19, 46.25, 54.76 (25.00) | 85.65, 85.67, 89.43 (25.00) | 29.28, 29.29, 41.04 (25.00) | 83.24, 83.43, 87.40 (25.00) | - | 27.94, 27.96, 31.51 (25.00) | 82.12, 82.13, 86.01 (26.00) | 82.74, 82.75, 82.77 (25.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 11,572 | 23 | 861 | 2,048 |
| A bulk batch is acknowledged | 5,068,154 | 181 | 609 | 3,444 |
| The simulator wakes a rank late by | 4,477,893 | 2 | 38 | 1,024 |
| The simulator wakes an agent late by | 11,400,293 | 1 | 128 | 3,444 |
| A packed rank begins a step late by, and makes up | 314,672 | 362 | 861 | 861 |
| A step with no new view | 45 | 10,091 | 10,800 | 10,800 |

**What ranks did in a step, in seconds**

|  | No new view | maintenance | host_crash | gpu_fatal | nic_down | storage_wait | rank_crash | gpu_hang | switch_down |
|---|---|---|---|---|---|---|---|---|---|
| Computing | 8.588 | 8.138 | 8.605 | 8.572 | 8.758 | 8.909 | 8.265 | 8.679 | 8.719 |
| Sending gradients | 0.196 | 0.205 | 0.177 | 0.197 | 0.186 | 0.280 | 0.212 | 0.189 | 0.171 |
| Waiting for its own replica | 0.956 | 1.315 | 1.317 | 1.129 | 1.010 | 1.108 | 1.450 | 1.104 | 1.325 |
| Waiting for twins' gradients | 0.161 | 0.810 | 1.861 | 1.627 | 2.205 | 2.903 | 1.281 | 1.695 | 2.791 |
| Forming a group | 0.000 | 0.000 | 0.113 | 0.102 | 0.000 | 0.018 | 0.185 | 0.031 | 0.000 |
| Waiting for the vote | 0.310 | 0.440 | 0.434 | 0.358 | 0.269 | 1.259 | 0.553 | 0.286 | 0.329 |
| Other waits | 0.003 | 0.165 | 0.329 | 0.253 | 0.115 | 0.850 | 0.225 | 0.352 | 0.210 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 31.6% (24.5%) | 12.7% (11.5%) | 0.1% (0.1%) | 8.5% (7.9%) | 47.1% (56.1%) |
| Coordinators | 21.0% (19.4%) | 15.5% (15.4%) | 0.4% (0.3%) | 7.5% (7.4%) | 55.7% (57.5%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 2.03 | 1.64 | 5.22 | 0.85 | 23,067 |
| decider | 0.40 | 0.29 | 0.89 | 0.03 | 1,747 |
| each of 4 fronts | 0.10 | 0.08 | 0.89 | 0.02 | 457 |
| each of 4 gateways | 0.11 | 0.11 | 1.00 | 0.02 | 575 |
| keeper | 0.03 | 0.01 | 0.18 | 0.01 | 79 |
| API | 0.13 | 0.11 | 1.04 | 0.00 | 644 |
| ranks | 0.83 | 0.56 | 3.19 | 0.44 | 8,418 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 32% | 1.07 | 79% (70%) | 8% |
| view delivered | 37% | 1.10 | 78% (63%) | 11% |
| regroup | 28% | 1.06 | 65% (56%) | 16% |
| step committed | 26% | 1.04 | 62% (56%) | 18% |
| storm acknowledged | 18% | 1.01 | 46% (45%) | 38% |
| restart | 28% | 1.06 | 75% (61%) | 0% |
| rejoin | 46% | 1.12 | 73% (56%) | 0% |

### The five scenarios again

Four ran on `def678aa`, and passed. `coordinator-outages` was not repeated. [The manual](../docs/performance.md#many-faults-at-once) has their figures beside those of `dd476d06`.

- **Forty faults cost the survivors more than in the run before:** 8.6 s in that step against 5.0, and 21.0 s in all against 17.4. These were other machines, and we did not trace it.
- When every rank raised at 131,072 ranks, the plan came in 4.8 s. Hosts sent 41,000 urgent batches in those 20 s, where they had sent 97,000.
- In `network-outages`, a dead host among 1,536 that were cut off from the coordinators was named after 20 s. On 0.4.0 it was named only when they returned.
  Half the job going dark cost the rest 43 s, since their steps then have twice the batches.
- As the pod went dark, 23 replicas that sat out were also short of CPU, so the checker did not judge those. By the ledger, each was in the pod, or was the one that hung.

## What stands in the way

| Target | Measurement | What it would take |
|---|---|---|
| Lost time, 0.3 s and 0.5 s | Virtual time gives 0.06 to 0.17 s. On machines a calm step's ranks wait 0.4 s (0.8 s at 131,072) for twins and the vote, on machines with 9% of their time stolen, and a regroup wakes them all at once. A dead host takes 1 s to find, which shows late in a step | A core for each few ranks, to tell the simulator's part from ours. We have not shown that it is all the simulator's |
| With a global batch, 1.5 s | Faults in a step's first 4 s cost 0.3 to 2.2 s, and those after 5.9 s cost 3.7 to 6.2 s. Virtual time gives a mean of 1.4 s | News that comes after a pipeline has begun to drain needs another round. Only a replica that had computed the lost share could spare that |
| Forty faults, 8 s | Seven steps are 1.4 to 2.3 s longer, while up to 38 replicas wait for their plans and rejoins | As many standbys, or no fixed batch. A dead host gets no plan for 50 s, by design |
| Acknowledgements in 1 s, at 131,072 ranks | 8.2 s at the slowest 1% in the mix, and 4.9 s when every rank raises. The mix's storms keep coordinators' machines 72% busy, with 29% in the kernel, and the fullest had no idle core for over a minute | More than 8 cores for a coordinator. Then fewer batches from each host, and an API that does less: it took half a core, in what we did not profile |
| A hang in 15 s and a dead host in 6 s, there | 19.6 and 6.6 s, each within 30 s of the loss of two coordinators. The other seven took at most 11.0 and 4.8 s | The same cores, we believe. It was not traced |
| Goodput of 99%, there | 96.8%. The calm step's unexplained 0.21 s is 2.1 points of that, patrols 0.4, and faults 0.4 | The simulator's lateness, and a fifth standby |

The clusters took 883 core-hours. About a tenth of that was machines that waited for others' runs or for a merge, through our own mistakes in ordering them.
