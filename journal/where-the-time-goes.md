# Where the time goes

## The questions for the cluster

On one 32-core machine the main job's survivors lose 17 to 29 s, and virtual time says under 2 s. One machine cannot
tell which is the product's, since its ranks queue for the CPU. Each question was written down before its run.

1. With CPU to spare, how long does each phase of the main job take at 24,576 ranks, and who is last?
2. At 131,072 ranks, with a dead rack and two coordinators lost in a storm, are the verdicts right, and what falls behind first?

## How it is counted

`firstfault bench time` makes the tables from a run's history. Agents, one rank of each host, and each machine's kernel supply the times.

- **The limit** takes the network and the disks as free, and the devices at their nominal times: 0.7 s to form a group, 0.24 s
  to sum, and 0.12 s for a joiner's weights. A record or a silence could be known at once, and a hang after one pass of 1 s. So
  a fault costs the survivors 0.12 s, and more only in the last 0.94 s of a step, or 1.94 s for a hang. A storm takes 60 s to
  print. Policy's own waits are no part of the limit: 3 s and 10 s before a name, and 50 s before a plan for a host that may return.
- **Lost** is all that the job fell behind from one fault to the next, less the *lateness* that the quickest tenth of its steps
  show. It still holds all the lateness above that. **Lost in steps with a new view** holds only the steps in which a replica left
  or joined against the median of the other steps. It is the better guess at the product's part, and it would miss a cost in other steps.
- *Detection* is the proposer's stamp on the first record that drops the replica. *Sit-out*, *verdict* and *plan* are when a
  client had that record from each coordinator, so hosts can have it sooner. A survivor's first *symptom* is its aborted group.
- A step's passes absorb up to 0.75 s of lateness, so its wait for its own replica comes out of its computing.
- Percentiles of requests come from buckets, and are up to 19% too high.

## The first table: 24,576 ranks

`scenarios/tessellate.toml` ran once, on the code of `65983b83`, with TLS. Hosts had 24 machines of 8 cores, so 128 ranks to a core,
in 8 packs of ranks and 8 of agents on each. Each coordinator had 8 cores. The machines are virtual, 3 ms apart, and their traffic goes
through tunnels on their own cores. Files were copied to them near the dead host's fault, which may have slowed that step. Every check held, and none of
7.4 million acknowledged events was lost.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu | 2.6 | 0.23 | 59.18 | 5 | 0.59 | 1.51 | 0.02 | 0.12 |
| host | 4.5 | 3.45 | 109.37 | 10 | 1.91 | 2.45 | 0.26 | 0.12 |
| hang | 4.1 | 11.40 | 109.73 | 10 | 2.38 | 2.64 | -0.02 | 0.12 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (1) | host_crash (1) | gpu_hang (1) |
|---|---|---|---|
| symptom | 0.19, 0.23, 0.32 (0.00) | 1.25, 1.31, 1.61 (0.00) | 2.86, 2.92, 3.13 (0.00) |
| detection | 0.05, 0.05, 0.05 (0.00) | 1.14, 1.14, 1.14 (0.00) | 2.74, 2.74, 2.74 (1.00) |
| sit-out | 0.27, 0.28, 0.28 (0.00) | 1.23, 1.24, 1.24 (0.00) | 2.86, 2.90, 2.90 (1.00) |
| view delivered | 0.21, 0.28, 0.36 (0.00) | 1.26, 1.34, 1.80 (0.00) | 2.87, 2.99, 3.37 (1.00) |
| regroup | 1.00, 1.03, 1.09 (0.70) | 2.08, 2.40, 2.44 (0.70) | 3.72, 3.85, 4.01 (1.70) |
| step committed | 7.63, 7.65, 7.71 (7.42) | 6.03, 6.07, 6.40 (5.53) | 6.11, 6.13, 6.19 (5.91) |
| verdict | 0.27, 0.28, 0.28 (0.00) | 3.45, 3.48, 3.48 (0.00) | 11.40, 11.41, 11.41 (1.00) |
| plan | 0.27, 0.28, 0.28 (0.00) | 50.59, 50.61, 50.61 (0.00) | 51.08, 51.10, 51.10 (1.00) |
| storm acknowledged | 60.57, 60.79, 60.95 (60.00) | 61.47, 61.79, 61.99 (60.00) | 63.07, 63.39, 63.59 (60.00) |
| restart | 0.14, 0.14, 0.16 (0.00) | 50.56, 50.59, 50.62 (0.00) | 51.05, 51.09, 51.09 (1.00) |
| rejoin | 59.20, 59.20, 59.20 (50.00) | 109.38, 109.39, 109.39 (50.00) | 109.74, 109.77, 109.78 (51.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 595 | 32 | 181 | 304 |
| A bulk batch is acknowledged | 829,259 | 76 | 362 | 1,218 |
| The simulator wakes a rank late by | 1,453,663 | 2 | 23 | 512 |
| The simulator wakes an agent late by | 3,339,812 | 1 | 19 | 1,024 |
| A step with no new view | 30 | 10,293 | 10,555 | 10,555 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | gpu_hang |
|---|---|---|---|---|
| Computing | 9.154 | 9.377 | 8.941 | 8.973 |
| Sending gradients | 0.242 | 0.242 | 0.243 | 0.242 |
| Waiting for its own replica | 0.611 | 0.391 | 0.834 | 0.793 |
| Waiting for twins' gradients | 0.083 | 0.056 | 0.115 | 0.066 |
| Forming a group | 0.000 | 0.000 | 0.000 | 0.000 |
| Waiting for the vote | 0.225 | 0.128 | 0.341 | 0.095 |
| Other waits | 0.000 | 0.000 | 0.000 | 0.000 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 12.5% (8.6%) | 7.1% (6.0%) | 0.0% (0.0%) | 9.6% (8.2%) | 70.7% (77.2%) |
| Coordinators | 13.7% (8.8%) | 17.6% (15.1%) | 0.5% (0.3%) | 10.5% (9.1%) | 57.8% (66.7%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 0.85 | 0.57 | 1.62 | 0.19 | 5,642 |
| decider | 0.33 | 0.28 | 0.91 | 0.03 | 574 |
| each of 4 fronts | 0.07 | 0.07 | 0.17 | 0.01 | 136 |
| each of 4 gateways | 0.11 | 0.07 | 0.22 | 0.04 | 147 |
| API | 0.06 | 0.04 | 1.02 | 0.00 | 83 |
| harness | 0.02 | 0.02 | 0.17 | 0.01 | 192 |
| ranks | 0.31 | 0.20 | 1.27 | 0.10 | 2,008 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 26% | 1.09 | 61% (43%) | 8% |
| view delivered | 33% | 1.10 | 64% (43%) | 8% |
| regroup | 17% | 1.04 | 41% (33%) | 8% |
| step committed | 24% | 1.08 | 54% (33%) | 8% |
| storm acknowledged | 15% | 1.02 | 24% (23%) | 29% |
| restart | 33% | 1.07 | 62% (36%) | 0% |
| rejoin | 33% | 1.08 | 54% (27%) | 0% |

**The machines mostly waited, and the job did not.** A new view is at 90% of the hosts within 0.25 s of its proposal, and the regroup ends
behind the passes. Each step that lost a replica is within 0.2 s of a calm one. We had expected the fan-out of views or the storm to show. Neither does.

**The last hosts are those on a busy machine.** A third of the last tenth is on the slowest tenth of the machines, which were half again as
busy as the rest at that moment. Loud hosts are last only with their storms. No tail is longer than 0.5 s.

**Most of the lost time is the simulator's.** Calm steps took 10.11 to 10.55 s, and the last three, with no fault and no storm, 10.35 to 10.50.
The excess is in the vote, which wakes every rank at once, on machines from which 9% of the time is stolen.

So at this size only three things are over twice their limit: finding a hang or a dead host, which costs the survivors only late in a
step; the 50 s before a plan, which a standby makes cheap; and an admission's wait of up to a step for the next vote.

## At the limit: 131,072 ranks

`benchmarks/largest_job.toml` ran once on the same code, with 48 machines for hosts, so 341 ranks to a core. **It failed:** the second hang
was named after 75 s. No innocent host was named, and none of 65 million acknowledged events was lost.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu | 3.0 | 0.79 | 29.47 | 2 | 1.07 | 1.31 | 0.73 | 0.12 |
| host | 7.0 | 6.94 | 84.52 | 3 | 2.06 | 1.31 | 1.72 | 0.12 |
| hang | 1.0 | 12.94 | 115.77 | 8 | 0.65 | 1.74 | 0.20 | 0.12 |
| rack | 5.0 | 8.74 | 145.36 | 6 | 5.91 | 1.31 | 5.25 | 0.12 |
| second-hang | 4.0 | 74.85 | 120.12 | 18 | 20.13 | 6.54 | 17.10 | 0.12 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (1) | host_crash (2) | gpu_hang (2) |
|---|---|---|---|
| symptom | 0.37, 0.57, 1.14 (0.00) | 5.24, 5.43, 8.60 (0.00) | 11.24, 11.45, 19.00 (0.00) |
| detection | 0.11, 0.11, 0.11 (0.00) | 4.11, 4.11, 5.92 (0.00) | 9.00, 9.00, 14.20 (1.00) |
| sit-out | 0.35, 0.84, 0.84 (0.00) | 5.28, 12.20, 21.78 (0.00) | 11.36, 11.56, 18.76 (1.00) |
| view delivered | 0.38, 0.78, 1.90 (0.00) | 5.24, 5.52, 10.56 (0.00) | 11.25, 11.60, 19.58 (1.00) |
| regroup | 1.65, 1.90, 2.00 (0.70) | 6.42, 6.87, 9.84 (0.70) | 12.54, 13.31, 23.33 (1.70) |
| step committed | 7.77, 7.87, 7.98 (7.00) | 8.07, 8.15, 11.03 (4.00) | 15.91, 16.10, 22.54 (7.50) |
| verdict | 0.84, 0.96, 0.96 (0.00) | 7.99, 14.52, 21.78 (0.00) | 44.24, 44.68, 76.01 (1.00) |
| plan | 0.84, 0.96, 0.96 (0.00) | 80.86, 81.32, 110.11 (0.00) | 67.42, 72.10, 76.01 (1.00) |
| storm acknowledged | 96.34, 102.07, 163.54 (60.00) | 80.05, 84.76, 141.65 (60.00) | 79.11, 85.89, 153.72 (60.00) |
| restart | 0.65, 0.80, 0.85 (0.00) | 80.48, 80.50, 108.80 (0.00) | 66.69, 66.72, 74.37 (1.00) |
| rejoin | 29.50, 29.51, 29.53 (25.00) | 114.97, 115.02, 145.50 (25.00) | 117.97, 118.00, 120.22 (26.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 47,398 | 19,484 | 65,536 | 65,536 |
| A bulk batch is acknowledged | 5,392,881 | 11,585 | 46,341 | 110,218 |
| The simulator wakes a rank late by | 6,378,587 | 1 | 23 | 861 |
| The simulator wakes an agent late by | 9,486,679 | 1 | 76 | 3,444 |
| A step with no new view | 19 | 10,553 | 11,543 | 11,543 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | gpu_hang |
|---|---|---|---|---|
| Computing | 9.125 | 9.125 | 9.061 | 8.835 |
| Sending gradients | 0.242 | 0.241 | 0.365 | 0.363 |
| Waiting for its own replica | 0.640 | 0.641 | 0.747 | 0.945 |
| Waiting for twins' gradients | 0.207 | 0.198 | 1.410 | 6.303 |
| Forming a group | 0.000 | 0.000 | 0.148 | 0.618 |
| Waiting for the vote | 0.436 | 0.473 | 1.094 | 0.572 |
| Other waits | 0.001 | 0.000 | 0.977 | 0.652 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 24.7% (19.2%) | 10.1% (8.4%) | 0.1% (0.0%) | 5.0% (5.0%) | 60.1% (67.4%) |
| Coordinators | 39.3% (36.5%) | 27.4% (24.4%) | 0.3% (0.2%) | 7.1% (6.8%) | 25.9% (32.1%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.65 | 1.16 | 4.30 | 0.45 | 21,142 |
| decider | 0.83 | 0.81 | 1.03 | 0.13 | 1,408 |
| each of 4 fronts | 0.27 | 0.20 | 0.75 | 0.16 | 370 |
| each of 4 gateways | 0.34 | 0.23 | 0.93 | 0.24 | 434 |
| API | 0.20 | 0.49 | 1.01 | 0.01 | 764 |
| harness | 0.03 | 0.02 | 0.54 | 0.01 | 464 |
| ranks | 0.62 | 0.58 | 3.53 | 0.23 | 9,962 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 24% | 1.14 | 72% (61%) | 11% |
| view delivered | 29% | 1.17 | 61% (47%) | 11% |
| regroup | 27% | 1.14 | 57% (46%) | 10% |
| step committed | 16% | 1.09 | 53% (45%) | 12% |
| storm acknowledged | 10% | 1.04 | 33% (34%) | 82% |
| restart | 0% | 1.04 | 64% (50%) | 0% |
| rejoin | 40% | 1.20 | 59% (41%) | 0% |

**The deciding process was busy, and all else waited for it.** It took 0.55 of a core in the calm, and 0.8 to 0.98 from the second fault until the
end, 100 s after the last storm. Urgent batches, of which about 100 came a second, then waited 5 to 46 s. The second hang's replica sat out after 18 s, and the
rack's plan came after 109 s. In that period 39% of its time went on the rules' look and 13% on the search for stopped replicas, and both walk the whole job. Heartbeats got under 20%.

**Overlapping storms made seven times the batches.** Their lines alternate between two epochs, and an agent sealed a batch at each change. So 28,000 came a second in place
of 4,000, and each host's window of eight could not keep up.

## The second questions

3. Does the largest job pass, now that the decider ages what it hears by how far it has read, and walks the job less?
4. Over 32 faults at 24,576 ranks, with a standby and two coordinators lost, what do the survivors lose, with and without a global batch?
5. What do they lose over 32 faults at 131,072 ranks, and what is the goodput?
