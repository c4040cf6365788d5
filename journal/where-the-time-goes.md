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

## The largest job again

The scenario and the number of machines stayed as they were. Each run had other machines, and the last two shared a cluster with the runs of the next section.

| Code | Dead host: out, named | Hang | Dead rack, with two coordinators killed | Its plan | Second hang | Urgent batch: typical | Checks |
|---|---|---|---|---|---|---|---|
| `65983b83` | 2.6, 6.9 | 4.1, 12.9 | 7.9, 8.7 for three hosts and 21 for the rest | 109 | 18.3, 74.8 | 19 | Failed |
| `64b04db7` | 1.7, 8.2 | 2.2, 11.9 | 14.3, 64.7 | 85 | 49.9, 40.2 | 19 | Failed |
| `f5285d5b` and `a063cca3` | 1.7, 6.6 | 2.3, 13.4 | 9.9, 20.0 | 61 | 2.3, 11.7 | 3.4 | All held |

The second run had a cheaper decider, which ages what it hears by how far it has read, heartbeats twice as often, and bulk lines gathered by epoch. We had
expected it to pass. It was worse, for two causes that no smaller run had shown:

| Seen | Cause | Change | Its gain by itself |
|---|---|---|---|
| The rack was named after 65 s, and a sixth of the deciders' time went to the verifier | The job stood, so probers waited in the vote. For each probe the verifier looked up the holder of each of the vote's 131,072 ranks | It asks whether the host's ranks are members | That bundle replays in 0.19 s, and took 32.7 s |
| With no storm and no fault, three deciders did nothing else for 70 s, and urgent batches waited up to 185 s | A frozen coordinator was excused, and came back while its peers were still copying each other. Their sources were never cleared, so each ping unpacked an inventory of 16,384 streams. A proposal pings every 25 ms, and so could never end | An inventory that is held is not chased | It took 97% of those deciders' time, and 0.04% of the third run's |
| Bulk batches waited 12 s in the first run | Epochs alternated | Bulk lines are gathered by epoch | 5.4 million batches became 1.6, and the typical wait 0.15 s |

In that run a coordinator that was behind also named two of the rack's hosts again, after the rack's plan. They were dead, so no check objected. It was not traced.

These are the third run's tables. None of its 65 million acknowledged events was lost.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu | 3.0 | 0.80 | 30.53 | 2 | 1.63 | 1.84 | 0.55 | 0.12 |
| host | 7.0 | 6.56 | 89.40 | 3 | 1.89 | 1.84 | 0.73 | 0.12 |
| hang | 1.0 | 13.39 | 84.56 | 8 | 1.84 | 2.46 | -0.01 | 0.12 |
| rack | 5.0 | 20.01 | 95.73 | 5 | 9.18 | 1.84 | 7.90 | 0.12 |
| second-hang | 4.0 | 11.72 | 91.27 | 11 | 10.21 | 6.76 | 5.91 | 0.12 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_fatal (1) | host_crash (2) | gpu_hang (2) |
|---|---|---|---|
| symptom | 0.65, 0.83, 1.43 (0.00) | 5.94, 6.14, 10.68 (0.00) | 2.40, 2.59, 3.58 (0.00) |
| detection | 0.17, 0.17, 0.17 (0.00) | 5.58, 5.58, 9.65 (0.00) | 2.10, 2.10, 2.13 (1.00) |
| sit-out | 0.93, 1.18, 1.18 (0.00) | 5.94, 11.90, 21.94 (0.00) | 2.34, 2.48, 2.58 (1.00) |
| view delivered | 0.68, 1.07, 2.43 (0.00) | 5.95, 6.34, 14.26 (0.00) | 2.42, 2.75, 5.71 (1.00) |
| regroup | 1.91, 2.22, 2.35 (0.70) | 7.13, 7.54, 12.38 (0.70) | 3.58, 4.04, 5.11 (1.70) |
| step committed | 8.13, 8.21, 8.57 (7.00) | 9.09, 9.18, 13.65 (4.00) | 8.59, 8.67, 10.46 (7.50) |
| verdict | 0.93, 1.18, 1.18 (0.00) | 13.36, 14.49, 21.94 (0.00) | 12.67, 13.12, 13.72 (1.00) |
| plan | 0.93, 1.18, 1.18 (0.00) | 56.37, 56.57, 61.39 (0.00) | 56.98, 65.54, 70.25 (1.00) |
| storm acknowledged | 62.38, 63.94, 64.60 (60.00) | 68.07, 69.56, 74.87 (60.00) | 64.37, 65.99, 70.17 (60.00) |
| restart | 0.44, 0.46, 0.48 (0.00) | 56.17, 56.19, 60.92 (0.00) | 56.77, 56.79, 60.27 (1.00) |
| rejoin | 30.57, 30.58, 30.65 (25.00) | 92.58, 92.62, 96.59 (25.00) | 87.94, 87.97, 91.35 (26.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 23,721 | 3,444 | 11,585 | 23,170 |
| A bulk batch is acknowledged | 1,511,206 | 362 | 1,218 | 6,889 |
| The simulator wakes a rank late by | 5,697,247 | 2 | 54 | 1,448 |
| The simulator wakes an agent late by | 12,013,213 | 1 | 152 | 6,889 |
| A step with no new view | 15 | 11,030 | 11,557 | 11,557 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_fatal | host_crash | gpu_hang |
|---|---|---|---|---|
| Computing | 8.755 | 8.293 | 8.657 | 8.634 |
| Sending gradients | 0.242 | 0.242 | 0.365 | 0.242 |
| Waiting for its own replica | 1.013 | 1.496 | 1.160 | 1.158 |
| Waiting for twins' gradients | 0.240 | 0.392 | 2.531 | 0.449 |
| Forming a group | 0.000 | 0.000 | 0.087 | 0.000 |
| Waiting for the vote | 0.761 | 0.622 | 1.311 | 0.477 |
| Other waits | 0.000 | 0.000 | 0.742 | 0.000 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 27.6% (20.6%) | 10.6% (8.9%) | 0.1% (0.1%) | 9.5% (9.4%) | 52.2% (61.1%) |
| Coordinators | 35.6% (37.6%) | 28.4% (26.3%) | 0.3% (0.3%) | 5.5% (4.5%) | 30.1% (31.3%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.86 | 1.34 | 3.65 | 0.66 | 21,354 |
| decider | 0.79 | 0.70 | 1.04 | 0.13 | 1,092 |
| each of 4 fronts | 0.37 | 0.34 | 0.88 | 0.15 | 527 |
| each of 4 gateways | 0.18 | 0.14 | 0.84 | 0.20 | 230 |
| API | 0.17 | 0.42 | 1.01 | 0.01 | 590 |
| harness | 0.04 | 0.02 | 0.59 | 0.02 | 430 |
| ranks | 0.72 | 0.55 | 3.03 | 0.34 | 8,677 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 30% | 1.12 | 72% (59%) | 12% |
| view delivered | 36% | 1.14 | 66% (46%) | 20% |
| regroup | 47% | 1.19 | 69% (45%) | 14% |
| step committed | 31% | 1.12 | 63% (47%) | 14% |
| storm acknowledged | 11% | 1.04 | 42% (39%) | 1% |
| restart | 30% | 1.16 | 83% (59%) | 0% |
| rejoin | 40% | 1.17 | 74% (43%) | 0% |

## The second table: 32 faults with a standby

`bench job --like scenarios/tessellate-standby.toml --kind gpu_fatal --kind host_crash --kind nic_down --kind gpu_hang --each 8 --every 3 --lose some --seed 11`
drew the faults. Twelve came with two coordinators killed or frozen for 5 s. It ran once without `microbatches` and once with 32, on `64b04db7` with a pack's ranks publishing together, on
machines like the first table's. A fault every three steps is 23 times the design's rate, so two storms overlapped, and the one standby was nearly always in use.

### Each replica with its own batch

Every check held, and none of 78 million acknowledged events was lost. The target for the first three kinds is a mean of 0.3 s and at most 2 s. **It is missed.**
Each fault has had 0.68 s of lateness taken off its loss.

| Mean and worst, s | Named | Lost | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|
| Dead GPU (8) | 0.39, 0.52 | 0.55, 1.43 | 0.19, 1.30 | 0.23, 1.00 | 48 |
| Dead host (8) | 3.99, 4.48 | 0.98, 3.12 | 0.50, 2.34 | 0.16, 0.41 | 40 |
| Dead port (8) | 3.18, 3.30 | 1.17, 3.51 | 0.71, 2.74 | 0.22, 0.94 | 37 |
| All three (24) | 2.52, 4.48 | 0.90, 3.51 | 0.47, 2.74 | 0.20, 1.00 | 125 |
| Hang (8) | 11.20, 11.80 | 1.63, 8.30 | 0.86, 4.38 | 0.12, 0.12 | 44 |

The last hang is charged the run's last 13 steps. Five of them took 11.0 to 11.7 s, while machines were being added to the cluster. The other hangs cost a mean of 0.68 s, and at most 3.02 s.

**Faults, in seconds**

| Fault | Into its step | Named | Back | Replica-steps dropped | Lost | Lateness taken off that | Lost in steps with a new view | Limit |
|---|---|---|---|---|---|---|---|---|
| gpu_hang.0 | 6.3 | 10.94 | 108.62 | 0 | 0.09 | 0.68 | -0.14 | 0.12 |
| nic_down.1 | 4.2 | 3.11 | 100.73 | 3 | 0.20 | 0.68 | -0.15 | 0.12 |
| nic_down.2 | 5.1 | 3.25 | 110.11 | 6 | 0.79 | 0.68 | 0.17 | 0.12 |
| host_crash.3 | 7.2 | 4.09 | 110.63 | 7 | 1.50 | 0.68 | 0.67 | 0.12 |
| gpu_fatal.4 | 6.0 | 0.44 | 55.94 | 6 | 0.31 | 0.68 | -0.01 | 0.12 |
| host_crash.5 | 5.4 | 4.48 | 102.87 | 6 | 0.24 | 0.68 | -0.12 | 0.12 |
| nic_down.6 | 9.9 | 3.13 | 109.01 | 4 | 3.51 | 0.68 | 2.74 | 0.94 |
| gpu_fatal.7 | 9.9 | 0.25 | 54.05 | 6 | 1.43 | 0.68 | 1.30 | 1.00 |
| nic_down.8 | 8.6 | 3.17 | 106.03 | 5 | 1.19 | 0.68 | 0.87 | 0.12 |
| gpu_fatal.9 | 0.8 | 0.40 | 61.30 | 4 | 0.27 | 0.68 | 0.00 | 0.12 |
| host_crash.10 | 3.0 | 3.82 | 111.47 | 5 | 0.41 | 0.68 | 0.16 | 0.12 |
| host_crash.11 | 4.5 | 4.06 | 110.12 | 4 | 0.28 | 0.68 | -0.09 | 0.12 |
| host_crash.12 | 0.1 | 3.79 | 104.51 | 6 | 0.51 | 0.68 | -0.05 | 0.12 |
| gpu_fatal.13 | 2.5 | 0.46 | 60.51 | 7 | 0.97 | 0.68 | 0.24 | 0.12 |
| gpu_fatal.14 | 3.4 | 0.34 | 59.11 | 6 | 0.62 | 0.68 | 0.15 | 0.12 |
| host_crash.15 | 2.4 | 4.28 | 111.03 | 2 | 0.53 | 0.68 | 0.19 | 0.12 |
| gpu_hang.16 | 1.8 | 11.01 | 113.98 | 3 | 0.00 | 0.68 | -0.15 | 0.12 |
| gpu_fatal.17 | 4.4 | 0.25 | 57.58 | 6 | 0.16 | 0.68 | -0.07 | 0.12 |
| nic_down.18 | 6.6 | 3.19 | 109.90 | 6 | 0.42 | 0.68 | -0.04 | 0.12 |
| host_crash.19 | 9.4 | 3.69 | 107.12 | 4 | 3.12 | 0.68 | 2.34 | 0.41 |
| gpu_hang.20 | -0.6 | 11.04 | 104.23 | 5 | 0.40 | 0.68 | 0.09 | 0.12 |
| gpu_fatal.21 | 6.9 | 0.46 | 55.19 | 7 | 0.21 | 0.68 | -0.14 | 0.12 |
| gpu_fatal.22 | 7.8 | 0.52 | 55.81 | 6 | 0.46 | 0.68 | 0.04 | 0.12 |
| nic_down.23 | 3.0 | 3.14 | 103.04 | 3 | 1.78 | 0.68 | 1.42 | 0.12 |
| nic_down.24 | 0.9 | 3.16 | 104.01 | 3 | 0.62 | 0.68 | 0.25 | 0.12 |
| gpu_hang.25 | 3.2 | 11.20 | 114.45 | 6 | 0.27 | 0.68 | -0.09 | 0.12 |
| host_crash.26 | 8.3 | 3.74 | 109.77 | 6 | 1.27 | 0.68 | 0.93 | 0.12 |
| gpu_hang.27 | 0.6 | 11.54 | 106.34 | 6 | 0.52 | 0.68 | 0.30 | 0.12 |
| gpu_hang.28 | 7.9 | 11.80 | 109.85 | 7 | 3.02 | 0.68 | 2.40 | 0.12 |
| nic_down.29 | 1.5 | 3.30 | 103.21 | 7 | 0.87 | 0.68 | 0.43 | 0.12 |
| gpu_hang.30 | 4.8 | 10.94 | 113.30 | 6 | 0.42 | 0.68 | 0.08 | 0.12 |
| gpu_hang.31 | 6.1 | 11.10 | 103.36 | 11 | 8.30 | 2.93 | 4.38 | 0.12 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_hang (8) | nic_down (8) | host_crash (8) | gpu_fatal (8) |
|---|---|---|---|---|
| symptom | 2.79, 2.87, 3.38 (0.00) | 1.12, 1.19, 1.60 (0.00) | 1.62, 1.68, 2.17 (0.00) | 0.35, 0.41, 0.87 (0.00) |
| detection | 2.66, 2.66, 2.86 (1.00) | 0.95, 0.95, 1.09 (0.00) | 1.53, 1.53, 1.78 (0.00) | 0.20, 0.20, 0.25 (0.00) |
| sit-out | 2.88, 3.02, 6.56 (1.00) | 1.18, 1.36, 6.39 (0.00) | 1.67, 1.95, 6.75 (0.00) | 0.47, 0.68, 6.50 (0.00) |
| view delivered | 2.80, 2.90, 3.67 (1.00) | 1.13, 1.20, 4.07 (0.00) | 1.64, 1.73, 2.95 (0.00) | 0.37, 0.46, 1.21 (0.00) |
| regroup | 3.70, 3.86, 6.02 (1.70) | 1.96, 2.21, 4.51 (0.70) | 2.65, 2.70, 6.69 (0.70) | 1.37, 1.47, 9.02 (0.70) |
| step committed | 6.46, 6.48, 10.98 (6.05) | 5.77, 5.80, 9.88 (5.38) | 5.32, 5.38, 10.39 (5.02) | 5.15, 5.17, 9.72 (4.80) |
| verdict | 11.11, 11.17, 11.92 (1.00) | 3.20, 3.31, 6.39 (0.00) | 3.95, 4.16, 6.75 (0.00) | 0.47, 0.68, 6.50 (0.00) |
| plan | 50.91, 51.01, 51.29 (1.00) | 50.15, 50.19, 50.32 (0.00) | 51.03, 51.16, 51.77 (0.00) | 0.47, 0.68, 6.50 (0.00) |
| storm acknowledged | 63.28, 63.68, 65.62 (60.00) | 61.67, 61.99, 62.44 (60.00) | 62.18, 62.51, 63.69 (60.00) | 60.88, 61.25, 62.41 (60.00) |
| restart | 50.86, 50.90, 51.24 (1.00) | 50.10, 50.13, 50.29 (0.00) | 50.99, 51.02, 51.55 (0.00) | 0.30, 0.35, 0.52 (0.00) |
| rejoin | 109.25, 109.26, 114.48 (51.00) | 105.03, 105.04, 110.13 (50.00) | 109.97, 110.00, 111.58 (50.00) | 56.77, 56.80, 61.33 (50.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 21,757 | 76 | 1,024 | 2,896 |
| A bulk batch is acknowledged | 7,015,929 | 512 | 609 | 4,871 |
| The simulator wakes a rank late by | 4,331,383 | 1 | 19 | 861 |
| The simulator wakes an agent late by | 12,327,430 | 1 | 27 | 4,096 |
| A step with no new view | 56 | 10,344 | 11,020 | 11,020 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_hang | nic_down | host_crash | gpu_fatal |
|---|---|---|---|---|---|
| Computing | 9.236 | 9.325 | 9.153 | 9.182 | 9.222 |
| Sending gradients | 0.242 | 0.272 | 0.272 | 0.287 | 0.272 |
| Waiting for its own replica | 0.574 | 0.491 | 0.644 | 0.636 | 0.569 |
| Waiting for twins' gradients | 0.154 | 0.191 | 0.152 | 0.128 | 0.122 |
| Forming a group | 0.000 | 0.179 | 0.173 | 0.232 | 0.075 |
| Waiting for the vote | 0.261 | 0.230 | 0.349 | 0.339 | 0.215 |
| Other waits | 0.007 | 0.072 | 0.086 | 0.072 | 0.040 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 17.0% (13.0%) | 9.2% (8.1%) | 0.1% (0.0%) | 9.8% (9.1%) | 64.0% (69.7%) |
| Coordinators | 27.1% (25.9%) | 19.0% (18.5%) | 0.3% (0.3%) | 8.4% (8.7%) | 45.3% (46.7%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.19 | 0.95 | 2.92 | 0.28 | 27,440 |
| decider | 0.52 | 0.45 | 1.03 | 0.05 | 2,611 |
| each of 4 fronts | 0.10 | 0.09 | 0.88 | 0.04 | 511 |
| each of 4 gateways | 0.15 | 0.15 | 1.00 | 0.08 | 832 |
| API | 0.70 | 0.67 | 1.13 | 0.01 | 3,825 |
| harness | 0.03 | 0.03 | 0.29 | 0.01 | 911 |
| ranks | 0.40 | 0.25 | 1.63 | 0.14 | 7,675 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 20% | 1.02 | 58% (45%) | 6% |
| view delivered | 22% | 1.02 | 62% (43%) | 13% |
| regroup | 16% | 1.01 | 52% (37%) | 11% |
| step committed | 24% | 1.02 | 55% (38%) | 5% |
| storm acknowledged | 12% | 1.00 | 36% (33%) | 34% |
| restart | 23% | 1.02 | 59% (39%) | 0% |
| rejoin | 23% | 1.02 | 55% (35%) | 0% |

The last of all in *sit-out* and *verdict* is a coordinator that was killed or frozen.

**What is over the limit is the time to detect.** Bar the last hang, the three faults that cost over 2 s all came in the last 2.1 s of a step.
A port is seen to be down after 1 s, a dead host after 1.5 s and a hang after 2.7 s, and a late regroup then repeats the sum.

### With the global batch kept

Every check held, and none of 78 million acknowledged events was lost. The target is 4.5 and 7 s. **It is missed**, by about the simulator's lateness. Each fault has had 0.81 s taken off.

| Mean and worst, s | Named | Lost | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|
| Dead GPU (8) | 0.40, 0.74 | 5.04, 7.28 | 4.40, 6.39 | 0.44, 1.21 | 37 |
| Dead host (8) | 3.78, 4.16 | 5.16, 6.09 | 4.59, 5.56 | 0.37, 0.63 | 30 |
| Dead port (8) | 3.17, 3.31 | 5.14, 6.47 | 4.53, 5.86 | 0.43, 1.15 | 27 |
| All three (24) | 2.45, 4.16 | 5.12, 7.28 | 4.51, 6.39 | 0.41, 1.21 | 94 |
| Hang (8) | 11.55, 12.07 | 5.40, 7.44 | 4.63, 6.87 | 0.57, 2.22 | 38 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | gpu_hang (8) | nic_down (8) | host_crash (8) | gpu_fatal (8) |
|---|---|---|---|---|
| symptom | 2.48, 2.57, 8.24 (0.00) | 0.97, 1.05, 1.60 (0.00) | 1.53, 1.62, 2.13 (0.00) | 0.33, 0.41, 1.43 (0.00) |
| detection | 2.38, 2.38, 2.89 (1.00) | 0.86, 0.86, 1.27 (0.00) | 1.40, 1.40, 1.71 (0.00) | 0.21, 0.21, 0.51 (0.00) |
| sit-out | 2.45, 2.82, 8.92 (1.00) | 0.98, 1.01, 8.49 (0.00) | 1.53, 1.71, 8.54 (0.00) | 0.38, 0.62, 8.10 (0.00) |
| view delivered | 2.49, 2.60, 3.48 (1.00) | 0.98, 1.11, 2.09 (0.00) | 1.54, 1.64, 2.38 (0.00) | 0.34, 0.44, 1.97 (0.00) |
| regroup | 3.38, 3.61, 4.13 (1.70) | 1.90, 2.08, 2.88 (0.70) | 2.44, 2.54, 2.94 (0.70) | 1.22, 1.31, 2.55 (0.70) |
| step committed | 8.92, 8.95, 13.73 (4.78) | 9.59, 9.61, 13.28 (5.58) | 9.69, 9.72, 13.97 (5.23) | 9.06, 9.08, 13.28 (5.01) |
| verdict | 11.66, 12.44, 13.05 (1.00) | 3.17, 3.37, 8.49 (0.00) | 3.75, 4.08, 8.54 (0.00) | 0.38, 0.62, 8.10 (0.00) |
| plan | 50.90, 51.02, 53.63 (1.00) | 50.38, 50.52, 51.60 (0.00) | 51.17, 51.26, 51.78 (0.00) | 0.38, 0.62, 8.10 (0.00) |
| storm acknowledged | 63.01, 63.35, 64.27 (60.00) | 61.53, 61.85, 62.59 (60.00) | 62.00, 62.33, 63.06 (60.00) | 60.96, 61.27, 61.87 (60.00) |
| restart | 50.85, 50.89, 53.40 (1.00) | 50.35, 50.36, 51.32 (0.00) | 51.03, 51.05, 51.64 (0.00) | 0.28, 0.34, 1.56 (0.00) |
| rejoin | 108.27, 108.29, 114.64 (51.00) | 103.86, 103.88, 114.40 (50.00) | 111.18, 111.21, 117.17 (50.00) | 55.66, 55.68, 59.82 (50.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 195,767 | 2,048 | 6,889 | 6,889 |
| A bulk batch is acknowledged | 7,130,306 | 431 | 609 | 2,048 |
| The simulator wakes a rank late by | 4,574,414 | 2 | 19 | 431 |
| The simulator wakes an agent late by | 14,484,999 | 1 | 27 | 1,722 |
| A step with no new view | 41 | 10,462 | 10,802 | 10,802 |

**What ranks did in a step, in seconds**

|  | No new view | gpu_hang | nic_down | host_crash | gpu_fatal |
|---|---|---|---|---|---|
| Computing | 9.243 | 9.834 | 9.781 | 9.698 | 9.773 |
| Sending gradients | 0.242 | 0.303 | 0.274 | 0.274 | 0.274 |
| Waiting for its own replica | 0.555 | 0.547 | 0.662 | 0.717 | 0.650 |
| Waiting for twins' gradients | 0.191 | 3.203 | 3.222 | 3.202 | 3.205 |
| Forming a group | 0.000 | 0.144 | 0.111 | 0.141 | 0.067 |
| Waiting for the vote | 0.247 | 0.705 | 0.627 | 0.717 | 0.536 |
| Other waits | 0.000 | 0.084 | 0.127 | 0.099 | 0.056 |

Here the job waits, and for one thing: the lost share takes a round of its own through 16 drained stages, which is 3.3 s. The limit has it in a pipeline that is still full.
Hosts report that wait as a stall, so there were nine times the urgent batches, and the typical one waited 2 s. That has not been tried at 131,072 ranks.

## 32 faults at 131,072 ranks

The same four kinds were drawn for `--size huge` with one standby and seed 12, on `10f7e2b8`. Two coordinators were killed once and frozen once. To fit the budget,
a fault came every two steps, so three storms overlapped, and hosts had 44 machines, at 372 ranks to a core. **It failed:** one hang was named after 92 s, though its replica sat out after 3.8 s.
**It was judged only in part.** Ranks were starved 415,604 times, and `dropped` goes through all of those for each decision, so `sim merge` had not ended after ten minutes.
Run singly, `blame`, `stuck`, `fault`, `early`, `page`, `replay`, `ledger`, `scope`, `quorum`, `work`, `state`, `aside`, `moves` and `expect` held, and one store had all 415 million acknowledged events.
`dropped`, `causality`, `epochs`, `restarts`, `fencing`, `batches`, `tries`, `held`, `triggers` and `traffic` gave no result, and there is no goodput. Each fault has had 2.27 s of lateness taken off.

| Mean and worst, s | Named | Lost | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|
| Dead GPU (8) | 1.39, 1.98 | 3.62, 13.86 | 2.72, 13.15 | 0.14, 0.32 | 28 |
| Dead host (8) | 13.70, 20.26 | 7.70, 12.71 | 6.78, 11.91 | 0.12, 0.12 | 26 |
| Dead port (8) | 6.86, 13.62 | 3.24, 5.91 | 2.42, 5.27 | 0.16, 0.43 | 24 |
| All three (24) | 7.32, 20.26 | 4.85, 13.86 | 3.97, 13.15 | 0.14, 0.43 | 78 |
| Hang (8) | 24.04, 92.18 | 5.02, 13.28 | 3.53, 9.57 | 0.33, 1.78 | 27 |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | nic_down (8) | gpu_fatal (8) | host_crash (8) | gpu_hang (8) |
|---|---|---|---|---|
| symptom | 3.74, 4.05, 9.87 (0.00) | 1.09, 1.37, 11.37 (0.00) | 9.52, 9.82, 15.42 (0.00) | 3.87, 4.21, 7.52 (0.00) |
| detection | 2.86, 2.86, 5.08 (0.00) | -0.20, -0.20, 0.73 (0.00) | 8.72, 8.72, 13.43 (0.00) | 3.50, 3.50, 4.77 (1.00) |
| sit-out | 3.95, 3.97, 5.65 (0.00) | 1.56, 1.64, 10.60 (0.00) | 9.66, 9.81, 14.12 (0.00) | 3.85, 3.98, 5.83 (1.00) |
| view delivered | 3.83, 4.44, 9.01 (0.00) | 1.18, 1.69, 12.52 (0.00) | 9.59, 10.08, 17.24 (0.00) | 3.96, 4.43, 10.73 (1.00) |
| regroup | 5.67, 6.69, 13.37 (0.70) | 2.79, 3.32, 11.13 (0.70) | 11.35, 12.74, 17.31 (0.70) | 5.72, 6.30, 15.00 (1.70) |
| step committed | 8.43, 8.75, 12.90 (4.83) | 7.63, 7.93, 20.80 (4.56) | 14.31, 14.67, 18.80 (5.39) | 9.73, 9.93, 14.04 (4.60) |
| verdict | 5.92, 6.21, 14.16 (0.00) | 1.56, 1.64, 10.60 (0.00) | 13.65, 14.03, 20.51 (0.00) | 14.25, 14.66, 92.67 (1.00) |
| plan | 52.98, 53.17, 57.99 (0.00) | 1.56, 1.64, 10.60 (0.00) | 54.78, 54.91, 59.93 (0.00) | 59.39, 59.47, 92.67 (1.00) |
| storm acknowledged | 65.22, 66.82, 72.83 (60.00) | 63.12, 64.74, 80.87 (60.00) | 70.40, 71.92, 98.58 (60.00) | 65.40, 66.98, 72.97 (60.00) |
| restart | 52.79, 52.82, 57.64 (0.00) | 0.85, 0.98, 3.86 (0.00) | 54.17, 54.20, 59.71 (0.00) | 59.22, 59.25, 91.62 (1.00) |
| rejoin | 93.01, 93.07, 103.36 (25.00) | 41.91, 41.96, 53.89 (25.00) | 93.71, 93.89, 100.76 (25.00) | 99.00, 99.07, 130.70 (26.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 122,031 | 6,889 | 13,777 | 46,341 |
| A bulk batch is acknowledged | 8,427,015 | 512 | 2,435 | 46,341 |
| The simulator wakes a rank late by | 18,453,148 | 1 | 108 | 3,444 |
| The simulator wakes an agent late by | 40,230,515 | 1 | 431 | 19,484 |
| A step with no new view | 31 | 11,496 | 14,849 | 14,849 |

**What ranks did in a step, in seconds**

|  | No new view | nic_down | gpu_fatal | host_crash | gpu_hang |
|---|---|---|---|---|---|
| Computing | 8.437 | 7.962 | 8.086 | 8.034 | 7.939 |
| Sending gradients | 0.243 | 0.332 | 0.274 | 0.455 | 0.341 |
| Waiting for its own replica | 1.345 | 1.979 | 1.989 | 1.821 | 2.016 |
| Waiting for twins' gradients | 0.842 | 1.623 | 1.521 | 4.428 | 1.480 |
| Forming a group | 0.000 | 0.310 | 0.264 | 0.715 | 0.297 |
| Waiting for the vote | 0.849 | 1.005 | 1.057 | 0.989 | 1.222 |
| Other waits | 0.004 | 0.672 | 0.568 | 1.497 | 0.939 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 35.0% (28.4%) | 12.0% (10.9%) | 0.1% (0.1%) | 10.0% (10.4%) | 42.9% (50.2%) |
| Coordinators | 47.0% (45.2%) | 29.3% (27.9%) | 0.2% (0.2%) | 4.5% (4.1%) | 19.1% (22.7%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 2.14 | 1.74 | 4.91 | 1.09 | 83,035 |
| decider | 0.84 | 0.80 | 1.03 | 0.15 | 4,087 |
| each of 4 fronts | 0.36 | 0.35 | 0.82 | 0.20 | 1,754 |
| each of 4 gateways | 0.19 | 0.16 | 0.94 | 0.27 | 842 |
| API | 0.73 | 0.73 | 1.01 | 0.03 | 3,653 |
| harness | 0.04 | 0.03 | 0.82 | 0.03 | 1,617 |
| ranks | 1.07 | 0.89 | 4.36 | 0.61 | 42,215 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 25% | 1.08 | 74% (63%) | 11% |
| view delivered | 32% | 1.10 | 76% (57%) | 17% |
| regroup | 25% | 1.07 | 65% (56%) | 8% |
| step committed | 23% | 1.07 | 66% (55%) | 10% |
| storm acknowledged | 15% | 1.04 | 56% (53%) | 7% |
| restart | 45% | 1.12 | 84% (63%) | 0% |
| rejoin | 39% | 1.11 | 80% (64%) | 0% |

A dead GPU's *detection* is below zero, so that row is out by some tenths of a second in this run. We did not find whether the proposer's stamp or the machine's offset is to blame.

Here the machines had no CPU to spare at a step's end: a calm step took 11.5 s, and one in a hundred of the agents' timers was 0.4 s late. So the losses are an upper
bound for the product. But the deciders were 5 to 17 s behind for most of the time that we looked, and a dead host's typical detection of 8.7 s is theirs.

## What stands in the way

| Aim | Measured | What stands in the way |
|---|---|---|
| A loss within twice the limit at 24,576 ranks | 0.47 s in steps with a new view, against 0.20 s | Detection, which takes 1 s for a port and 1.5 s for a host. Below that, these machines cannot measure: calm steps differ by 0.3 s |
| The same with a global batch | 4.5 s against 0.41 s | The lost share waits for the pipeline to drain |
| The same at 131,072 ranks | 3.97 s against 0.14 s | One deciding process. Its profile is now flat: 25% for heartbeats and decoding, 19% for the search for stopped replicas, 18% for the rules, and 9% for the store's threads. A late step makes thousands of hosts report, which makes it later still. The work has to be divided among processes, by replica |
| 99% goodput | 91% and 82% at 24,576 ranks, at 23 times the rate of faults, and 82% in the largest job's third run | With no fault, those 24,576 ranks would have 94.7%. Of that loss, 3.0 points are the checks that a simulated rank was then charged, and 2.2 the simulator's lateness. By arithmetic, five such faults an hour add 0.15 points |

The whole mix of faults was not run, nor a global batch at the larger size. A million ranks would be stopped by that same process, well before their heartbeats' own cost. The runs took 553 core-hours.

## On one machine, before and after

`scenarios/tessellate.toml` ran in turns on one 32-core machine. Every run passed, with three plans, no innocent host and no event lost. Times are in seconds.

| Code | Dead GPU named | Dead host | Hang | Lost in all | CPU |
|---|---|---|---|---|---|
| `98f9cfbe` | 0.17 | 7.8 | 28.7 | 32.5 | 10,030 |
| `01067d1b` | 0.43 | 4.5 | 10.9 | 17.8 | 7,626 |
| `98f9cfbe` | 0.14 | 6.8 | 13.5 | 16.9 | 8,258 |
| `01067d1b` | 0.11 | 3.7 | 12.3 | 18.7 | 7,582 |
| `98f9cfbe` | 0.14 | 6.1 | 15.7 | 19.6 | 8,976 |
| `01067d1b` | 0.13 | 4.2 | 12.8 | 17.4 | 8,065 |

The dead host is named sooner in every pair. The median CPU is 15% lower, partly by the harness's own changes. Lost time has not changed by more than the older code's range.

`scenarios/tessellate-standby.toml` ran once on such a machine, with a few tests beside it, and passed. Every step trained all 6,144 microbatches. It named the three faults
after 0.13, 6.5 and 13.4 s, and lost 46 s in all, with a calm step of 10.7 s.

## The third questions

The decider, the simulator and the standby have all changed since, and one machine cannot hold these jobs with CPU to spare.

6. In a short run at 131,072 ranks with the mix's rarer kinds, what falls behind first now, and does the checker end?
7. Over 30 faults of the mix at 24,576 ranks, what do the survivors lose, with and without a global batch?
8. What do they lose at 131,072 ranks, and what goodput does that give at five faults an hour?

Each machine ran a loop for 8 s first, and their speeds differed by five times. The quickest became coordinators, and the slowest third were given back. Ranks now [make up their pack's turns](a-packs-turns.md), so
these calm steps are near nominal by construction, and losses are not comparable with those above. A coordinator's children 0 to 3 are fronts, 4 to 7 gateways, and 8 the API with its indexer.

### A short run at 131,072 ranks

Six faults ran on 62 machines, before that making up and with no choice of machines. **It failed `blame`.** As a wait for storage ended, a sound host down the pipeline was named as stuck, from its old report and its neighbour's new one.
A killed coordinator had heard no host 95 s after its return: 33,000 connections each gave up after 3 s, and their retries kept its network that slow. Deciders were 1 to 8 s behind, and a dead host was named after 10.5 s. A calm step took 10.8 s.
[The checker ended](judging-a-large-run.md). Bundles are now of one moment, and time-outs to connect grow.

The first run at 24,576 ranks was stopped twice in its first minutes, by a mistake of ours: `bench job` had drawn the whole pod's switch in place of a rack's.

### 30 faults at 24,576 ranks

This ran on `e4210cc5`, with 12 machines for hosts, so 261 ranks to a core. Every check held, through ten losses of two coordinators, and none of 59 million events was lost.

**Each kind's mean and worst, in seconds**

| Kind | Named | Lost | Lateness taken off that | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|---|
| host_crash (5) | 3.77, 3.99 | 0.69, 2.68 | 0.00, 0.00 | 0.35, 2.32 | 0.22, 0.62 | 0.00, 0.00 |
| gpu_fatal (6) | 0.32, 0.39 | 1.99, 4.06 | 0.00, 0.00 | 0.84, 1.70 | 0.12, 0.12 | 0.00, 0.00 |
| gpu_hang (4) | 10.94, 11.19 | 1.44, 2.60 | 0.00, 0.00 | 0.80, 2.06 | 0.12, 0.13 | 0.00, 0.00 |
| nic_down (3) | 3.18, 3.26 | 1.75, 2.98 | 0.00, 0.00 | 0.85, 1.53 | 0.12, 0.12 | 0.00, 0.00 |
| maintenance (3) | - | 0.62, 0.72 | 0.00, 0.00 | -0.01, 0.14 | 0.12, 0.12 | 0.00, 0.00 |
| rank_crash (3) | 0.95, 1.65 | 1.84, 2.69 | 0.00, 0.00 | 1.21, 1.99 | 0.12, 0.12 | 0.00, 0.00 |
| switch_down (1) | 6.81, 6.81 | 4.20, 4.20 | 0.00, 0.00 | 3.46, 3.46 | 0.83, 0.83 | 0.00, 0.00 |
| storage_wait (2) | - | 1.03, 1.16 | 0.00, 0.00 | 0.23, 0.65 | 0.12, 0.12 | 0.00, 0.00 |
| Dead GPUs, hosts and ports (17) | 1.95, 3.99 | 1.54, 4.06 | 0.00, 0.00 | 0.77, 2.32 | 0.15, 0.62 | 0.00, 0.00 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.011 s: plain 9.927, checks 0.073, vote 0.002, unexplained 0.000, repeats 0.000, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 3.03, gpu_hang 2.12, host_crash 0.91, maintenance 0.62, nic_down 2.92, rank_crash 2.73, slow_link 3.23, storage_wait 1.51, switch_down 5.09 |
| This run's own goodput | 93.27% |
| At 5 faults an hour, of 2.25 s each | 98.85% |
| The same without the calm step's unexplained part | 98.85% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | host_crash (5) | gpu_fatal (6) | gpu_hang (4) | nic_down (3) | maintenance (3) | rank_crash (3) | switch_down (1) | storage_wait (2) |
|---|---|---|---|---|---|---|---|---|
| symptom | 1.26, 1.41, 1.93 (0.00) | 0.39, 0.56, 1.59 (0.00) | 2.72, 2.89, 3.69 (0.00) | 0.84, 1.01, 1.46 (0.00) | 14.64, 14.81, 21.79 (0.00) | 0.36, 0.55, 1.05 (0.00) | 1.42, 1.60, 2.08 (0.00) | 2.93, 3.11, 3.52 (0.00) |
| detection | 1.05, 1.05, 1.40 (0.00) | 0.08, 0.08, 0.32 (0.00) | 2.51, 2.51, 2.71 (1.00) | 0.65, 0.65, 0.67 (0.00) | 14.45, 14.45, 20.69 (0.00) | 0.17, 0.17, 0.22 (0.00) | 1.22, 1.22, 1.22 (0.00) | 2.73, 2.73, 2.83 (1.00) |
| sit-out | 1.18, 1.19, 5.77 (0.00) | 0.37, 0.60, 6.29 (0.00) | 2.59, 2.77, 7.36 (1.00) | 0.77, 0.99, 7.79 (0.00) | 14.56, 14.73, 20.94 (0.00) | 0.25, 0.35, 7.08 (0.00) | 1.30, 1.30, 1.30 (0.00) | 2.83, 5.38, 8.01 (1.00) |
| view delivered | 1.27, 1.48, 2.22 (0.00) | 0.43, 0.74, 2.42 (0.00) | 2.76, 3.06, 4.39 (1.00) | 0.88, 1.09, 1.75 (0.00) | 14.65, 15.05, 22.48 (0.00) | 0.41, 0.78, 2.29 (0.00) | 1.44, 1.73, 3.67 (0.00) | 2.98, 3.22, 3.68 (1.00) |
| regroup | 2.24, 2.31, 2.61 (0.70) | 1.50, 1.85, 5.07 (0.70) | 3.73, 3.93, 9.13 (1.70) | 1.76, 2.02, 4.22 (0.70) | 15.75, 16.12, 22.52 (0.70) | 1.39, 1.49, 4.26 (0.70) | 2.47, 2.65, 2.84 (0.70) | 4.04, 4.17, 10.52 (1.70) |
| step committed | 5.61, 5.65, 9.60 (5.49) | 5.44, 5.56, 9.56 (4.78) | 5.93, 5.98, 8.64 (5.53) | 4.55, 4.60, 7.37 (4.01) | 24.40, 24.47, 30.88 (23.96) | 5.40, 5.48, 7.94 (4.40) | 3.34, 3.43, 3.81 (0.94) | 7.36, 7.44, 10.27 (6.84) |
| verdict | 3.77, 3.98, 5.77 (0.00) | 0.37, 0.60, 6.29 (0.00) | 10.91, 10.98, 11.22 (1.00) | 3.19, 3.46, 7.79 (0.00) | - | 0.64, 0.83, 7.08 (0.00) | 6.81, 6.85, 6.85 (0.00) | - |
| plan | 50.94, 51.01, 51.30 (0.00) | 0.37, 0.60, 6.29 (0.00) | 50.86, 50.88, 51.10 (1.00) | 50.19, 50.23, 50.26 (0.00) | 14.92, 15.17, 21.34 (0.00) | 0.64, 0.83, 7.08 (0.00) | 52.26, 52.33, 52.33 (0.00) | - |
| storm acknowledged | 61.72, 62.06, 62.66 (60.00) | 60.82, 61.14, 63.19 (60.00) | 62.99, 63.33, 63.93 (60.00) | 61.00, 61.34, 61.60 (60.00) | - | 60.86, 61.26, 62.38 (60.00) | 61.55, 61.88, 62.13 (60.00) | 63.11, 63.44, 63.83 (60.00) |
| restart | 50.92, 50.95, 51.20 (0.00) | 0.24, 0.34, 1.07 (0.00) | 50.81, 50.86, 51.03 (1.00) | 50.18, 50.25, 50.82 (0.00) | 15.39, 16.03, 22.63 (0.00) | 0.63, 1.09, 1.76 (0.00) | 52.23, 52.36, 52.46 (0.00) | - |
| rejoin | 107.07, 107.09, 109.31 (50.00) | 56.71, 56.72, 62.01 (50.00) | 111.22, 111.24, 113.27 (51.00) | 108.91, 108.96, 113.37 (50.00) | 78.35, 78.38, 83.50 (50.00) | 58.04, 58.09, 59.18 (50.00) | 108.09, 108.21, 108.22 (50.00) | - |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 24,777 | 76 | 609 | 2,048 |
| A bulk batch is acknowledged | 5,233,430 | 304 | 724 | 4,871 |
| The simulator wakes a rank late by | 4,336,422 | 5 | 64 | 724 |
| The simulator wakes an agent late by | 11,970,208 | 1 | 152 | 2,896 |
| A packed rank begins a step late by, and makes up | 335,456 | 256 | 724 | 861 |
| A step with no new view | 56 | 10,194 | 11,224 | 11,224 |

**What ranks did in a step, in seconds**

|  | No new view | host_crash | gpu_fatal | gpu_hang | nic_down | maintenance | rank_crash | switch_down | storage_wait |
|---|---|---|---|---|---|---|---|---|---|
| Computing | 8.574 | 8.745 | 8.133 | 8.389 | 8.506 | 7.877 | 8.016 | 8.571 | 8.326 |
| Sending gradients | 0.222 | 0.266 | 0.221 | 0.272 | 0.301 | 0.214 | 0.225 | 0.456 | 0.227 |
| Waiting for its own replica | 1.002 | 0.899 | 1.343 | 1.215 | 1.046 | 1.537 | 1.449 | 1.036 | 1.191 |
| Waiting for twins' gradients | 0.196 | 0.254 | 0.205 | 0.190 | 0.333 | 0.261 | 0.394 | 1.430 | 0.109 |
| Forming a group | 0.000 | 0.100 | 0.132 | 0.098 | 0.227 | 0.000 | 0.277 | 0.318 | 0.215 |
| Waiting for the vote | 0.312 | 0.288 | 0.433 | 0.541 | 0.278 | 0.444 | 0.377 | 0.495 | 0.307 |
| Other waits | 0.005 | 0.102 | 0.058 | 0.174 | 0.227 | 0.000 | 0.168 | 0.718 | 0.064 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 29.7% (22.4%) | 12.6% (11.1%) | 0.1% (0.0%) | 11.4% (12.0%) | 46.1% (54.5%) |
| Coordinators | 25.9% (24.7%) | 17.7% (16.9%) | 0.5% (0.4%) | 7.8% (8.3%) | 48.1% (49.6%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 2.05 | 1.60 | 4.67 | 0.90 | 22,994 |
| checkpoint storage | 0.01 | 0.00 | 0.32 | 0.00 | 6 |
| coordinator | 0.55 | 0.43 | 1.03 | 0.05 | 2,516 |
| coordinator.0 | 0.12 | 0.11 | 0.89 | 0.04 | 627 |
| coordinator.1 | 0.12 | 0.11 | 0.90 | 0.04 | 627 |
| coordinator.2 | 0.12 | 0.11 | 0.93 | 0.04 | 628 |
| coordinator.3 | 0.12 | 0.11 | 0.90 | 0.04 | 626 |
| coordinator.4 | 0.17 | 0.16 | 0.99 | 0.07 | 911 |
| coordinator.5 | 0.18 | 0.16 | 1.00 | 0.07 | 917 |
| coordinator.6 | 0.18 | 0.16 | 1.00 | 0.07 | 922 |
| coordinator.7 | 0.17 | 0.16 | 0.99 | 0.07 | 911 |
| coordinator.8 | 0.49 | 0.52 | 1.16 | 0.01 | 2,851 |
| harness | 0.03 | 0.02 | 0.44 | 0.02 | 540 |
| ranks | 0.72 | 0.46 | 2.67 | 0.45 | 7,023 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 25% | 1.04 | 78% (69%) | 12% |
| view delivered | 19% | 1.04 | 79% (63%) | 10% |
| regroup | 23% | 1.03 | 66% (58%) | 8% |
| step committed | 21% | 1.03 | 70% (58%) | 11% |
| storm acknowledged | 15% | 1.02 | 50% (45%) | 34% |
| restart | 20% | 1.03 | 78% (60%) | 0% |
| rejoin | 4% | 1.01 | 77% (54%) | 0% |

The control plane keeps up here: a dead host is dropped after 1.05 s, and a view is at 90% of the hosts 0.4 s later. **The loss is missed all the same**, at 1.54 s against 0.3 s. Half of it is in steps with no new view, so it is lateness beyond what ranks make up. The first
three faults cost 0.06 to 0.27 s, before any rejoin and before the storms had piled up. Hosts had half the machines of the earlier runs, which was too few: they were busy or robbed for half of the time. The last hosts are again those on a busy machine.

### The same with a global batch

This ran on `bc46e1a5`, on the same machines, which now lost 19% of their time. Every check held. It is **worse than the earlier run**, at 5.0 s in steps with a new view against 4.5 s, though virtual time says that the protocol got 0.1 s quicker. We take that for the machines,
and have not proved it. Urgent batches fell from 195,767 to 56,538, and their typical wait from 2 s to 0.26 s, since the lost share is no longer reported as a stall.

**Each kind's mean and worst, in seconds**

| Kind | Named | Lost | Lateness taken off that | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|---|
| host_crash (5) | 4.69, 5.94 | 5.89, 8.20 | 0.21, 0.21 | 4.96, 7.08 | 0.43, 0.83 | 0.00, 0.00 |
| gpu_fatal (6) | 0.47, 0.84 | 6.32, 7.44 | 0.35, 1.04 | 5.33, 6.05 | 0.33, 0.33 | 0.00, 0.00 |
| gpu_hang (4) | 11.15, 11.41 | 6.06, 6.96 | 0.21, 0.21 | 5.21, 5.71 | 0.33, 0.34 | 0.00, 0.00 |
| nic_down (3) | 3.51, 3.71 | 5.09, 5.28 | 0.21, 0.21 | 4.25, 4.67 | 0.33, 0.33 | 0.00, 0.00 |
| maintenance (3) | - | 1.67, 2.46 | 0.21, 0.21 | 0.81, 1.31 | 0.33, 0.33 | 0.00, 0.00 |
| rank_crash (3) | 0.96, 1.20 | 5.95, 6.70 | 0.21, 0.21 | 5.18, 5.83 | 0.33, 0.33 | 0.00, 0.00 |
| switch_down (1) | 7.08, 7.08 | 7.39, 7.39 | 0.21, 0.21 | 4.10, 4.10 | 0.33, 0.33 | 0.00, 0.00 |
| storage_wait (2) | - | 4.68, 5.10 | 0.21, 0.21 | 4.07, 4.41 | 0.33, 0.33 | 0.00, 0.00 |
| Dead GPUs, hosts and ports (17) | 2.33, 5.94 | 5.91, 8.20 | 0.26, 1.04 | 5.00, 7.08 | 0.36, 0.83 | 0.00, 0.00 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.080 s: plain 9.927, checks 0.073, vote 0.002, unexplained 0.069, repeats 0.000, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 7.44, gpu_hang 6.48, host_crash 6.23, maintenance 1.67, nic_down 5.93, rank_crash 6.79, slow_link 3.56, storage_wait 5.52, switch_down 8.23 |
| This run's own goodput | 84.73% |
| At 5 faults an hour, of 6.11 s each | 97.64% |
| The same without the calm step's unexplained part | 98.32% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 56,538 | 256 | 2,048 | 5,793 |
| A bulk batch is acknowledged | 5,315,780 | 128 | 861 | 6,889 |
| The simulator wakes a rank late by | 4,512,643 | 2 | 76 | 1,024 |
| The simulator wakes an agent late by | 13,407,415 | 2 | 256 | 6,889 |
| A packed rank begins a step late by, and makes up | 335,840 | 431 | 861 | 861 |
| A step with no new view | 51 | 10,336 | 12,049 | 12,049 |

**What ranks did in a step, in seconds**

|  | No new view | host_crash | gpu_fatal | gpu_hang | nic_down | maintenance | rank_crash | switch_down | storage_wait |
|---|---|---|---|---|---|---|---|---|---|
| Computing | 8.028 | 7.855 | 7.911 | 8.178 | 8.263 | 7.738 | 7.827 | 8.272 | 8.429 |
| Sending gradients | 0.168 | 0.178 | 0.159 | 0.221 | 0.176 | 0.137 | 0.138 | 0.162 | 0.146 |
| Waiting for its own replica | 1.522 | 2.169 | 2.207 | 1.935 | 1.959 | 1.869 | 2.242 | 1.927 | 1.744 |
| Waiting for twins' gradients | 0.221 | 3.628 | 3.231 | 3.369 | 3.034 | 0.719 | 3.594 | 3.274 | 2.979 |
| Forming a group | 0.000 | 0.082 | 0.027 | 0.016 | 0.072 | 0.000 | 0.021 | 0.000 | 0.100 |
| Waiting for the vote | 0.505 | 0.677 | 0.544 | 0.784 | 0.416 | 0.487 | 0.539 | 0.469 | 0.422 |
| Other waits | 0.016 | 0.431 | 0.465 | 0.505 | 0.592 | 0.268 | 0.430 | 0.281 | 0.461 |

### 30 faults at 131,072 ranks

`benchmarks/largest_mix.toml` ran on main as of `c07c8943` with the harness of `bc46e1a5`, and 66 machines for hosts, so 249 ranks to a core. Every check held, and `sim merge` took 6.6 minutes on 3.7 GB. There were 18 sit-outs, one for each fault that needs one.

**One verdict was false, and the checker did not see it.** Two seconds after a wait for storage ended, seven ranks of that host were named as stuck in a sum that the eighth had finished 0.0 s before, and the replica was replaced. `blame` then let a verdict name the host of any fault,
and the scenario allows a plan for such a wait. The rule is mended, and has not run at this size since. A dead rack got two verdicts, 15 s apart. One dead host's provisional verdict was dismissed and made again. Four lone dead hosts or ports were each noted as a shared outage with sound neighbours. [All three are traced](a-coordinator-that-is-behind.md#three-finds-at-131072-ranks), and the last two mended.

**Each kind's mean and worst, in seconds**

| Kind | Named | Lost | Lateness taken off that | Lost in steps with a new view | Limit | Replica-steps dropped |
|---|---|---|---|---|---|---|
| host_crash (5) | 6.79, 10.19 | 1.05, 2.84 | 0.81, 0.81 | 0.67, 2.06 | 0.12, 0.12 | 0.00, 0.00 |
| gpu_fatal (6) | 1.70, 2.68 | 4.09, 7.90 | 1.21, 3.23 | 2.38, 5.34 | 0.19, 0.56 | 0.00, 0.00 |
| gpu_hang (4) | 15.70, 20.38 | 4.82, 7.35 | 0.81, 0.81 | 3.15, 4.88 | 0.14, 0.19 | 0.00, 0.00 |
| nic_down (3) | 5.40, 5.72 | 1.55, 1.95 | 0.81, 0.81 | 0.59, 0.78 | 0.12, 0.12 | 0.00, 0.00 |
| maintenance (3) | - | 1.30, 1.87 | 0.81, 0.81 | 0.39, 0.70 | 0.12, 0.12 | 0.00, 0.00 |
| rank_crash (3) | 4.32, 5.77 | 3.63, 6.20 | 0.81, 0.81 | 2.82, 5.47 | 0.18, 0.30 | 0.00, 0.00 |
| switch_down (1) | 10.01, 10.01 | 8.65, 8.65 | 0.81, 0.81 | 7.84, 7.84 | 0.12, 0.12 | 0.00, 0.00 |
| storage_wait (2) | 61.94, 61.94 | 4.36, 6.46 | 0.81, 0.81 | 3.25, 5.03 | 0.18, 0.24 | 0.00, 0.00 |
| Dead GPUs, hosts and ports (17) | 4.31, 10.19 | 2.67, 7.90 | 0.95, 3.23 | 1.64, 5.47 | 0.16, 0.56 | 0.00, 0.00 |

**Goodput**

| What | Figure |
|---|---|
| A calm step | 10.321 s: plain 9.927, checks 0.073, vote 0.002, unexplained 0.270, repeats 0.041, saves 0.009 |
| A fault's mean cost in time and batches, s | gpu_fatal 5.36, gpu_hang 6.09, host_crash 1.39, maintenance 1.58, nic_down 1.56, rank_crash 4.48, slow_link 3.97, storage_wait 5.21, switch_down 8.66 |
| This run's own goodput | 86.76% |
| At 5 faults an hour, of 3.94 s each | 95.66% |
| The same without the calm step's unexplained part | 98.22% |
| Kinds of the mix that those two leave out | slow_link, wrong_numbers |

**Seconds until half, 90% and all had finished (and the limit)**

| Phase | host_crash (5) | gpu_fatal (6) | gpu_hang (4) | nic_down (3) | maintenance (3) | rank_crash (3) | switch_down (1) | storage_wait (2) |
|---|---|---|---|---|---|---|---|---|
| symptom | 1.95, 2.17, 7.94 (0.00) | 1.10, 1.34, 2.89 (0.00) | 3.42, 3.66, 9.89 (0.00) | 2.71, 2.92, 4.68 (0.00) | 16.68, 16.90, 22.38 (0.00) | 0.78, 1.03, 3.78 (0.00) | 6.99, 7.25, 8.23 (0.00) | 4.13, 4.37, 6.09 (0.00) |
| detection | 1.59, 1.59, 6.59 (0.00) | 0.41, 0.41, 0.71 (0.00) | 2.39, 2.39, 8.30 (1.00) | 2.29, 2.29, 3.22 (0.00) | 16.30, 16.30, 18.39 (0.00) | 1.76, 1.76, 1.89 (0.00) | 6.47, 6.47, 6.47 (0.00) | 2.16, 2.16, 4.15 (1.00) |
| sit-out | 2.01, 2.04, 8.05 (0.00) | 1.96, 2.56, 7.59 (0.00) | 3.67, 3.75, 9.04 (1.00) | 2.87, 3.80, 16.45 (0.00) | 17.18, 17.51, 22.30 (0.00) | 2.42, 3.25, 3.41 (0.00) | 7.10, 7.38, 7.38 (0.00) | 4.56, 4.60, 5.32 (1.00) |
| view delivered | 2.00, 2.29, 9.49 (0.00) | 1.20, 1.56, 6.47 (0.00) | 3.50, 3.84, 12.12 (1.00) | 2.79, 3.14, 5.99 (0.00) | 16.72, 17.01, 23.56 (0.00) | 2.38, 2.72, 4.59 (0.00) | 7.04, 7.41, 9.63 (0.00) | 4.19, 4.60, 6.52 (1.00) |
| regroup | 3.38, 3.55, 8.96 (0.70) | 2.64, 2.93, 16.68 (0.70) | 5.83, 6.01, 14.05 (1.70) | 4.35, 4.81, 5.74 (0.70) | 18.29, 18.38, 23.64 (0.70) | 3.71, 4.49, 7.62 (0.70) | 8.45, 8.92, 9.11 (0.70) | 5.98, 6.74, 8.90 (1.70) |
| step committed | 4.40, 4.47, 9.85 (4.03) | 6.21, 6.29, 15.92 (5.07) | 7.89, 8.09, 13.34 (5.20) | 6.93, 7.05, 11.00 (5.78) | 26.51, 26.64, 32.18 (25.39) | 6.23, 6.55, 12.02 (4.38) | 9.57, 9.69, 9.93 (1.11) | 9.40, 9.65, 11.90 (5.75) |
| verdict | 6.79, 7.76, 11.03 (0.00) | 1.96, 2.56, 7.59 (0.00) | 15.50, 16.22, 21.91 (1.00) | 5.99, 6.18, 16.45 (0.00) | - | 5.63, 6.24, 7.00 (0.00) | 10.17, 10.98, 10.98 (0.00) | 62.19, 63.28, 63.28 (1.00) |
| plan | 52.94, 53.27, 58.63 (0.00) | 1.96, 2.56, 7.59 (0.00) | 51.71, 52.13, 53.51 (1.00) | 51.88, 52.31, 53.02 (0.00) | 19.27, 19.49, 23.09 (0.00) | 5.63, 6.24, 7.00 (0.00) | 61.04, 61.15, 61.15 (0.00) | 62.19, 63.28, 63.28 (1.00) |
| storm acknowledged | 67.41, 69.14, 149.23 (60.00) | 63.80, 65.77, 115.93 (60.00) | 66.75, 69.73, 111.85 (60.00) | 65.88, 67.65, 159.81 (60.00) | - | 63.09, 64.92, 146.35 (60.00) | 68.73, 70.39, 71.69 (60.00) | 66.59, 68.61, 83.98 (60.00) |
| restart | 52.56, 52.57, 58.09 (0.00) | 0.91, 0.96, 1.66 (0.00) | 51.35, 51.38, 52.40 (1.00) | 51.47, 51.49, 52.67 (0.00) | 18.98, 19.05, 22.74 (0.00) | 4.06, 4.09, 4.87 (0.00) | 60.80, 60.82, 60.86 (0.00) | 61.23, 61.27, 61.27 (1.00) |
| rejoin | 89.66, 89.69, 97.63 (25.00) | 36.64, 36.67, 52.12 (25.00) | 88.50, 88.57, 105.37 (26.00) | 84.02, 84.08, 90.32 (25.00) | 53.32, 53.34, 58.67 (25.00) | 38.09, 38.24, 38.85 (25.00) | 101.91, 101.92, 101.94 (25.00) | 95.99, 96.03, 96.06 (26.00) |

**Single requests, in ms**

|  | Count | Typical | Slowest 1% | Worst |
|---|---|---|---|---|
| An urgent batch is acknowledged | 87,519 | 4,096 | 13,777 | 32,768 |
| A bulk batch is acknowledged | 6,758,049 | 724 | 9,742 | 110,218 |
| The simulator wakes a rank late by | 22,831,886 | 2 | 64 | 1,448 |
| The simulator wakes an agent late by | 48,106,879 | 1 | 152 | 4,871 |
| A packed rank begins a step late by, and makes up | 1,724,784 | 362 | 861 | 861 |
| A step with no new view | 55 | 10,537 | 12,296 | 12,296 |

**What ranks did in a step, in seconds**

|  | No new view | host_crash | gpu_fatal | gpu_hang | nic_down | maintenance | rank_crash | switch_down | storage_wait |
|---|---|---|---|---|---|---|---|---|---|
| Computing | 8.392 | 8.285 | 7.968 | 8.058 | 8.014 | 8.291 | 7.999 | 8.493 | 8.347 |
| Sending gradients | 0.184 | 0.258 | 0.245 | 0.303 | 0.196 | 0.196 | 0.274 | 0.352 | 0.301 |
| Waiting for its own replica | 1.162 | 1.074 | 1.456 | 1.393 | 1.560 | 1.376 | 1.476 | 1.068 | 1.305 |
| Waiting for twins' gradients | 0.473 | 0.444 | 1.256 | 0.878 | 0.623 | 0.484 | 0.870 | 6.347 | 0.897 |
| Forming a group | 0.000 | 0.126 | 0.219 | 0.798 | 0.091 | 0.000 | 0.419 | 0.088 | 0.594 |
| Waiting for the vote | 0.533 | 0.347 | 0.579 | 0.706 | 0.552 | 0.500 | 1.138 | 0.547 | 1.250 |
| Other waits | 0.001 | 0.414 | 0.325 | 0.936 | 0.137 | 0.000 | 0.492 | 1.497 | 0.932 |

**What machines did until 90% had stepped (and at other times)**

| Machines of | Computing | In the kernel, mostly sending | Waiting for the disk | Stolen | Idle |
|---|---|---|---|---|---|
| Hosts | 26.2% (19.9%) | 10.4% (9.1%) | 0.1% (0.1%) | 12.7% (12.9%) | 50.6% (58.0%) |
| Coordinators | 50.8% (50.2%) | 30.3% (29.6%) | 0.2% (0.2%) | 6.2% (6.0%) | 12.4% (14.0%) |

**Cores that each machine's processes used**

| Role | In faults | At other times | Most | Queued for a core, in faults | CPU s |
|---|---|---|---|---|---|
| agents | 1.51 | 1.24 | 3.57 | 0.75 | 101,622 |
| checkpoint storage | 0.01 | 0.01 | 0.33 | 0.00 | 9 |
| coordinator | 0.68 | 0.67 | 1.02 | 0.30 | 3,934 |
| coordinator.0 | 0.47 | 0.46 | 0.87 | 0.26 | 2,732 |
| coordinator.1 | 0.47 | 0.46 | 0.93 | 0.26 | 2,728 |
| coordinator.2 | 0.48 | 0.46 | 0.88 | 0.26 | 2,739 |
| coordinator.3 | 0.47 | 0.46 | 0.92 | 0.27 | 2,724 |
| coordinator.4 | 0.24 | 0.24 | 0.96 | 0.35 | 1,381 |
| coordinator.5 | 0.24 | 0.24 | 0.97 | 0.35 | 1,392 |
| coordinator.6 | 0.24 | 0.24 | 0.94 | 0.35 | 1,384 |
| coordinator.7 | 0.23 | 0.23 | 0.98 | 0.35 | 1,374 |
| coordinator.8 | 0.70 | 0.68 | 1.01 | 0.02 | 4,005 |
| harness | 0.04 | 0.03 | 0.70 | 0.02 | 2,909 |
| ranks | 0.92 | 0.60 | 3.75 | 0.46 | 52,973 |

**The last tenth of the hosts**

| Phase | On the slowest tenth of the machines | Their machines' slowness | Their machines were busy (all were) | Of the loud hosts, among them |
|---|---|---|---|---|
| symptom | 22% | 1.07 | 74% (59%) | 13% |
| view delivered | 27% | 1.08 | 75% (54%) | 23% |
| regroup | 14% | 1.03 | 57% (52%) | 12% |
| step committed | 17% | 1.04 | 62% (50%) | 11% |
| storm acknowledged | 12% | 1.02 | 41% (40%) | 32% |
| restart | 27% | 1.07 | 79% (56%) | 0% |
| rejoin | 27% | 1.07 | 74% (52%) | 0% |

**The coordinators' machines were busy, and the rest waited for them.** They were idle for 12% of the time, and the decider queued for a core 0.30 of the time that it ran 0.68. Fronts took 1.9 cores, gateways 1.0, the API and its indexer 0.7, and the machines' tunnels about 1.4.
The sampled decider was a median of 3.2 s behind, 9 s at the ninth decile, and 23 s at worst. Its profile is flat: 23% for the fronts' pipes, 13% each for sit-outs, the rules and the disk's thread, and 11% each for repeats and decoding. A verdict's bundle is 0.25 to 1.7 MB, and goes through a slot.

### What stands in the way now

| Aim | Measured | What stands in the way |
|---|---|---|
| A dead host in 6 s and a hang in 15 s, at 131,072 ranks | 6.8 and 15.7 s; at worst 10.2 and 20.4 s. They were 13.7 and 24.0 s, and at worst 20 and 92 s | Eight cores for a coordinator, under storms that never end. No larger machine could be had. On one, the single deciding process would be next |
| A loss of 0.5 s and 3 s | 2.67 and 7.9 s, after 0.27 s a step is taken off | That backlog, in detection; and a view's 0.7 s to reach 90% of the hosts |
| 99% goodput | 95.7%, or 98.2% without the calm step's lateness | With no fault and no lateness it is 98.8%: checks take 0.73 points, patrols 0.41 and checkpoints 0.09. The first and last are older code's costs, since no GPU has timed the new. Faults take 0.55, and wrong numbers would take 0.15 more |

A million ranks would have 250,000 heartbeats a second for each coordinator, which is 14 cores of fronts by these figures. But the deciding process would be full long before that. These runs took 453 core-hours.

## One machine, in turns with 0.3.0

`scenarios/tessellate.toml` ran three times on each of d7f24419 and f59a3a64, in turns, on 32 cores. All six passed, with three plans, no innocent host and no event lost.

| | 0.3.0 | f59a3a64 |
|---|---|---|
| The dead host is named, s | 48.6, 48.4, 48.4 | 8.3, 6.8, 4.6 |
| The hang, s | 49.1, 48.8, 49.4 | 14.6, 10.9, 11.8 |
| Survivors lost, s | 18.6, 19.2, 18.4 | 37.4, 25.1, 21.2 |
| The calm step from which that is counted, s | 10.6 | 10.0 |
| Steps trained | 36, 36, 37 | 37, 38, 38 |
| CPU, s | 8,048, 8,321, 7,756 | 7,989, 7,900, 7,634 |
| Time that the machine's cores waited for their host, s | 60, 42, 16 | 470, 248, 34 |

The dead host missed its 6 s twice. The lost times cannot be compared, since packed ranks now make up a calm step's lateness, and 0.6 s more of each late step counts. The two
slow runs are those whose cores waited most, which may be the cause.
