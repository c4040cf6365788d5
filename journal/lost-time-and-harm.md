# Measuring lost time and harm

## The problem

On 45 machines, with 10 s steps, the survivors of five faults lost 44 s. The harness said 7.4 s, and
that every check had held. Healthy replicas had been sat out six times, three of them before any
fault. Two things hid this. Lost time was the longest gap around a verdict, less the median of the
steps before the first fault, and those were the slow ones. And no check asked whether the system
had acted when it should not have: all of them asked whether what it did was safe.

## What is a normal step?

Each option was applied to the same virtual runs: 8 replicas, 10 s steps, and 300 s. The last column is the
definition itself, so it is the truth.

| Run | Longest gap, less a normal step | Elapsed, less steps × `step_s` | Elapsed, less steps × the median step | Against a twin |
|---|---|---|---|---|
| A hang | 7.0 s | 7.0 | 7.0 | 7.0 |
| A hang, uneven passes | 10.4 | 49.1 | 12.0 | 10.1 |
| A hang, a 30 s checkpoint every 10 steps | 30.0 | 67.1 | 67.1 | 7.0 |
| A rollback of 8 steps | 30.1 | 110.1 | 110.1 | 110.1 |
| No fault, uneven passes and checkpoints | 0.0 | 92.6 | 58.3 | 0.0 |

All agree on the first row, which is the only kind of run that 0.1.0 was tested on. No single figure
for a step survives a pause. So the harness runs a twin with no fault, and compares step for step.
That works because the simulated script draws a pass's time from the seed, the replica and the step,
and not from a stream that a fault could shift.

### Real processes, and large jobs

A real twin would double every run, and its own hiccups would not cancel. We use the virtual twin's
schedule, and add to each step the median by which the run's undisturbed steps exceed it. A step is
undisturbed only if it has every replica and no change of view, so the slow first steps that fooled
0.1.0 are left out. On `scenarios/gpu_fatal.toml` that overhead was 0.2 ms, and the lost time 0.276 s
against 0.251 s in virtual time. What this cannot see is harm that slows most steps alike with no
change of view. `cost.overhead_s` is in the outcome so that a reader can.

A virtual twin of 24,576 ranks takes a quarter of an hour for 75 s, so a large job's twin has only
its first replicas. With even passes that loses nothing. With uneven ones, the step waits for the
slowest of more replicas than the twin has. We first assumed that the same median would correct for
that. These are the errors of a 2-replica twin against the whole 8-replica one, over 16 seeds of the
second run above:

| Added to each step | Mean error | Worst |
|---|---|---|
| Nothing | 18.7 s | 25.7 s |
| The median excess | 5.7 s | 16.8 s |
| The mean excess (chosen for this case) | -0.1 s | 8.5 s |

The excess is often exactly zero and sometimes large, so its median is too low. Even the mean leaves
seconds of noise. A lost time of tenths of a second at full size can be measured only with even passes.

The median failed once more on a loaded machine. Its few undisturbed steps were the slow ones, so the
overhead came out too high, and the run's lost time was -6.1 s. With even passes, load can only
lengthen a step. So the overhead is now at most what the quickest tenth of all steps show.

Lost time is not clamped at zero. Dropping the slowest replica really does make the others faster,
and a clamp would bias every mean. The replica-steps dropped are always printed beside it.

## Harm

The second twin keeps the faults and takes away the system: `observe_only`. Time is the wrong unit
here, since a job that drops half of its replicas keeps perfect time. We count replica-steps that no
rollback discarded.

The allowance of one recovery is the delicate part. If it were the whole job for a resync, a replica
could be restarted needlessly several times over inside it. So a plan is allowed the resync of only
the replicas that it restarts, and only as many plans as there were incidents earn anything. Even so,
a needless rollback is one recovery, and passes. The `outage` mode forbids that separately.

Left alone, a job never gets past a dead rank, so the twin ends there. The comparison says something
only when faults end by themselves. That is why `outage`, `harmless` and `healthy` are modes of
their own: the older modes always begin with a lasting fault, and could never have shown harm.

## Who had stopped?

The check that only a stopped replica is dropped needs to know when a fault stops being an excuse.

| Option | Why not |
|---|---|
| When the fault ends | A decision can wait seconds for a quorum, and ranks that timed out stay broken |
| A fixed time after | No figure fits both 0.2 s and 45 s steps |
| When the replica next trains | A crashed replica that is restarted, admitted, and then sat out for nothing has not yet trained. That was one of the real failures |
| When it has trained two steps, or been restarted | Chosen. One step is not enough, as it may have been decided before the fault |

On real processes a busy machine can stop a rank with no fault injected. Excusing all sit-outs there
would have excused the six that began this. Instead a rank whose timer rings late says so in the
history, and only its replica is excused.

`status` is sampled by calling the real function with the real decider's view. "Stalled" is judged by
persistence, and not against the ranks' state at that instant: in a 45 s step, a 10 s freeze is a
true stall that no gap between steps shows. Our first version joined a coordinator's reports across
its own downtime, and accused it of lying while it was dead.

## What the new draws found

On the rules and policy of 0.1.0, with no case written by hand, from seed 0:

| Mode | Runs that failed | Most often |
|---|---|---|
| `healthy` | 7 of 90 | A healthy replica sat out (4); a host blamed (2) |
| `outage` | 49 of 90 | A sound host left in quarantine (37); a needless sit-out (16); the job ends short of replicas (14); "stalled" while it trains (12); less training than if left alone (9) |
| `attribution` | 30 of 90 | "Stalled" while it trains (17); a needless sit-out (14); an innocent host blamed (5) |

With its old draws and checks, the same `attribution` mode had failed 2 runs of 10,005.

A run now costs 2 to 6 s of a core, where it had cost under 1 s. Most of that is heartbeats, which
grow with simulated time, and a stall limit of 50 s with a resync of minutes is a long time. Rejecting
costly draws would have removed just the long timings that matter, so the pace is drawn first and a
costly one gets a smaller job.
