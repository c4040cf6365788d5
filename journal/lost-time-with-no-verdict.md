# Lost time with no verdict

## The problem

The ledger's costs were a fold over charges, and only a verdict, a sit-out or a plan opened one. Four reports had that one cause,
or its mirror image:

| Seen | Why |
|---|---|
| 100% goodput after a 29 s stall of the whole job | It ended before the stall limit, so nothing opened a charge |
| A host 1.2 times slower cost nothing | It is noted, and never named |
| A job that evaluated while it was cut off had "lost" that time | An outage note stated as fact what nobody had seen |
| 5.3 s lost where the steps show 1.0 s | The usual pace left out each checkpoint's threefold step, and the incident's period did not. 120 steps of 0.44 s with six such steps take the 58 s that was measured, and five of them are 4.4 s |

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Charge every period between two stamps | Evaluations and checkpoints become losses, and the mean's error adds up over days |
| A note for each stall, as for outages | Three coordinators see each stall, and a note must then say which it covers. The old way cleared all that was pending at any incident, and ignored the step after a note |
| Put long steps into the usual mean | 32 steps hold one or two checkpoints, so the mean is off by turns. One evaluation would hide a short incident's whole loss |
| **Each stamp carries the delays since the last** | Chosen. A slot has one stamp, so nothing counts twice. The live view and the job's end get them with no more code |

A note is made only to carry a stamp: at once for 5 s of stalls, and otherwise after a minute. A busy machine's hiccup so adds no record.

## What is a stall

A late step is not enough, since passes are uneven. Some host must have said that its ranks were still for longer than is usual
for them, or all must have been silent. The gap is capped by what this coordinator saw of it, because one that was paused hears of the next step late.

I first meant to excuse an undeclared pause once it had come twice. Then the second of two equal storage stalls is free, so
it is charged, under a label that names both. Only a long step that no host called a stall is learned as the script's own.

## Result

Virtual runs of 110 s, against the twin run with no fault. Seconds lost:

| Run | Twin | Report |
|---|---|---|
| A 30 s stall; also with all coordinators restarted in it, or no quorum past its end | 29.79 | 29.79 |
| Two of 20 s, 3 s apart | 38.79 | 38.79 |
| The same 30 s, in a script with no steps | 28.81 | 29.06 |
| A dead host among threefold steps | 0.38 | 0.37 |
| A dead GPU beside a declared evaluation of 15 s | 0.41 | 0.39 |
| A host 1.2 times slower | 14.44 by 110 s | 11.71 by the last entry, at 92 s |
| An evaluation of 15 s that nobody heard | 0 | "up to 15.0 s" |
| Uneven passes, and no fault | 0 | 0 |

The first build charged a fourfold host's first steps as two stalls, and left its verdict 0.2 s of 11.9. The verdict now takes those over.

A stall that begins and ends while every coordinator is down is not counted. One that has restarted cannot tell whether the others saw that period.

## Whose cost it is

- A verdict took over its sit-out's lost time, but not the steps on which the margin rests. So a hang's margin covered only the steps after its verdict. Early verdicts
  showed that, by moving the verdict: with four usual steps known, the margin went from under 5 s to 6.4 s with no change in the run. Over the whole period it is 9.1 s.
- A replica that fails again before it has trained moves to the later incident's charge. The first had been charged every step that it missed.
- The hosts of an ambiguous verdict share its cost, so that the rows by host add up.

## An evaluation is no stall

Charging every undeclared pause was wrong. Two older scripts of real processes showed it: a healthy job that evaluated for 25 s had a goodput of 52%, and
one that paused for 3 s in every 20 steps lost 30 s a minute. I had taken an evaluation and a storage stall to look alike, but the agent already asks the
kernel what a still rank waits for. A heartbeat now says when all of a host's ranks are between steps and wait on no file, loader, store or thread. If two
thirds of a late step's stalled heartbeats say so, the time is the script's own. One replica that evaluates while the others wait for it is still charged.
