# Where a dead GPU's time goes on real machines

## The problem

In virtual time a dead GPU in the first half of a step cost the survivors nothing. With 24,576 rank
processes it cost 2.08, 1.12 and 0.63 s in three runs, against a target of 0.5. We had guessed at the
storm. Those runs' histories, read step by step, say otherwise.

## The limit

A host machine runs 79 ranks to a core. A rank spends about 0.24 ms on each wake-up, mostly on cold
caches, and the machines differ by up to 2.8 times. So 1 ms of work in every rank at once holds the
slowest machine for 0.1 to 0.2 s, where a real host would not notice it. That is why a step with no fault
takes 10.25 s. Work in mid-step is absorbed, up to 0.75 s. Work at a step's boundary is not.

| Part | Limit on real hosts | 45 machines, before | Cause | Now |
|---|---|---|---|---|
| The fault's own step | 0 | 0.48 s | The harness woke every rank to tell it of the fault, just as the view came. Together they starved ranks for 0.85 s | 0.05 s |
| Three steps of storm | 0 | 0.26 s | Agents took the cores at each step's end | 0.13 s |
| The admitting step | 0 | 0.14 s | The vote carries the view, and each rank enters it. That is three times a calm vote's work | 0.11 s |
| The joiner's step | 0.12 s | 0.24 s, with no copy paid | Every rank introduced itself while the vote's result was on its way down | 0.24 s, with the weights paid |
| The step after | 0 | 0.01 s | | 0.21 s, not seen in any rehearsal; we take it for noise |
| In all | 0.12 s | 1.12 s | | 0.74 s |

Each column is one run, held against its quickest tenth of steps, as the harness holds it. The first
counted one more step, since its joiner trained later.

## What each change gained

We rehearsed with 3,200 ranks on five machines, at the same ranks to a core, for 3 core-hours a run in
place of 55. It had the same step times as the full job.

| Change | Gain |
|---|---|
| Tell a fault only to the ranks that it can affect | Ranks starved for 0.28 s at most, and the fault's step is within 0.05 s of a calm one |
| Let ranks go before agents | About 0.03 s in each step of a storm. At a niceness of 10, agents went unheard for over a second when three regroups came together, so it is 5 |
| Warm the code before forking | None that we could see. Not kept |
| Connect a joiner to its donors ahead | 0.78 s to 0.32 s in the joiner's step |
| Choose donors without listing all twins; report steps to the harness later; abort before meeting | Not measured apart. With the greater spread of donors at full size, 0.32 s became 0.21 |

The rehearsal also found a wrong answer. Probes that had failed while an agent was starved dropped its
replica a moment after the agent was heard again.

## The measure leans against us

Lost time takes a normal step to be no longer than the quickest tenth, so that load cannot read as a gain.
Calm steps average 0.03 s more than that, so any seven steps show 0.2 s lost, fault or none. Against the
mean calm step, 0.74 s reads 0.55. We tried the median of the undisturbed steps. A test from an earlier failure
showed a loaded run reading as a gain again, so the measure stays.

## Thirty faults in one run

Waiting out each recovery would take 52 minutes of 356 cores. `benchmarks/thirty_faults.toml` has a fault
every three steps, so two storms and up to four recoveries overlap. Each fault is charged all that is lost
until the next, which is one storm and one rejoin on average, though not its own. Faults follow a given
step, because steps of 10.25 s would scatter fixed times.

| | Lost, by where in the step the fault came, earliest first | Mean |
|---|---|---|
| Dead GPU | 0.34, 0.40ᵏ, 0.34, 0.39, 0.34ᶠ, 0.27, 0.11ᵏ, 0.94, 0.25, 1.59ᶠ | 0.50 s |
| Dead host | 0.19, 0.30ᵏ, 0.07, 0.52, 0.39ᶠ, 0.66, 0.21ᵏ, 1.08, 1.72, 2.55ᶠ | 0.77 s |
| Hang | 0.25, 0.35ᵏ, 0.53, 0.16, 0.13ᶠ, 0.15, 6.65ᵏ, 1.06, 2.71, 0.23ᶠ | 1.22 s |

ᵏ and ᶠ had two coordinators killed or frozen for 5 s. All 30 had the right root and one plan, and none of
73,123,067 acknowledged events was lost. A rejoin cost about 0.2 s each time. The run showed two things
that are no part of the step protocol:

- Twice, with two coordinators killed, nothing was decided until one of them had caught up again. The first
  time only an admission waited, for 10 s. The second is the hang that cost 6.65 s. Without it, hangs cost
  0.62 s on average. Virtual time shows nothing of the kind. The first time, a survivor's deciding process was
  at a full core, probably comparing inventories, which has since been made incremental. The second has
  [a likely cause](a-sit-out-that-never-came.md), now fixed. Neither has been run again at this size.
- Rulings on a dead GPU were proposed 0.08 to 0.35 s after it. But the harness, which reads them as any client
  does, saw them 0.9 s late at first and up to 11 s late by the end. We blamed the API, but the director itself was
  short of CPU, since each cue walked every pair of faults. That made the checker take two joiners'
  sit-outs for needless, since they seemed to come after the joiners had trained. It now goes by views.

## The plain job, on the release's code

`scenarios/tessellate.toml` ran once at `4bedd21`, with 85 ranks to a core in place of 79, and coordinators on four
cores. The dead GPU cost 0.507 s, the dead host 0.440 and the hang 0.440, so the first is just over its bar of 0.5.
The usual step was 10.242 s. The dead GPU's own step took 0.043 s more, and the five steps from there to the rejoin
0.075, 0.060, 0.063, 0.049 and 0.218. So the storm's share is the larger, and the joiner's step is the largest single part.
