# Blind hosts and false controls

## The problem

[The last batch](the-last-wrong-verdicts.md#batches) of 30,000 named two innocent hosts, and earlier ones
had shown five more kinds. Each is too rare to meet again by drawing seeds: about one run in 30,000, at 3 s
a run. So I took drawn scenarios and added the one coincidence that a kind needs. A host with neither agent
nor stand-in (a *blind* host) went beside the fault, or the fault into a pause, or a restart of the
coordinators into a silence. Most kinds then came once in 10 to 50 runs, and so did four that nobody had seen.

I expected one cause. There were three.

## A control that had not run the code

| Who was named | The control | Now |
|---|---|---|
| A first stage that waited for data, after its twin crashed | Its own next stage | Only a first stage reads data. So it takes another first stage that is further, or a later stage that has done more than its own. A fault also troubles its circle from the start, where it used to depend on the order of hosts |
| A blind host with two stages | None. Only the rank that was owed was checked for being a first stage | The same test, for any unseen first stage of the replica |
| A spare that loaded during a stall of storage | A survivor, which had loaded long before and was now stuck too | No host that loads is named while all the ranks of another are idle. Its control's pauses are taken off its time |
| Both hosts that trained, in a stall of storage | A replica that stood by, and so waited in the vote | A rank at an earlier step is no control |
| A host that hung for a moment before an evaluation | A twin, whose evaluation counted as work because the site's guess of the step was long | Time between steps is never work |

An exception in a long pause had the opposite trouble: no twin could get further, and the replica was
restarted with no verdict (18 of 77 such runs). A twin that lives on at the same point for the stall limit
is now a control. A verdict with no root also no longer comes while a death waits for its own.

## A fact that was thrown away

**A blind host's last report.** Only its idle ranks were kept. But counts never fall, so an operation that it
had finished stays finished, and the rank that still waits there is the stuck one. With all its positions
kept, 8 of 14 runs that had been ambiguous or wrong became exact. I did not put the whole report back into
the graph with its ages advanced: every rule that cites a report would have had to know that this one is old.

**Why a host was dropped.** A wait in an old view shows a dead GPU if that wait is why the replica sat out.
It shows nothing if the host was dropped for an outage, and came back with no agent to tell it so. Nor does
a wait that began after the view, as when a hang ends on a host that is cut off from the coordinators.

**That a coordinator has no count.** After a restart its silence clock read zero, and outvoted the probes
whenever nobody waited: on a replica that sat out, or while the job loaded. Such a replica serves nobody, so
the probes now time it alone. A dark rack went from 88 s to 50. Back-dating the coordinator's own count
from the probes was shorter, but would name a host whose agent has only stalled, two seconds after a restart.

## Two worlds that look the same

A GPU dies with no record in an operation with a blind host, or the blind host hangs before it. I kept the
bundle of every such verdict, and judged them again under each rule. A fresh batch of 30,000 has about 50 of
the second world, and less than one of the first in which nothing else tells.

| The waiter is suspected too | Blind host at fault: ambiguous, of 328 | Waiter at fault: innocent named, of 10 |
|---|---|---|
| If it was stuck first, or has not followed a view (as before) | 4 | 3 |
| Whenever it is on one host | 180 | 1 |
| Whenever it is one rank, unless it followed a view | 91 | 1 |
| If it is the only rank that waits there, unless it followed a view | 15 | 1 |

The one that was left had two blind hosts in its replica, and both are now suspected. More runs then showed
that waits of other replicas corroborate nothing, since they follow from whatever stops this one. So the rule
as built asks whether the replica's own waits come down to one GPU. That gives 38 ambiguous answers of 449,
and no innocent host in 12. It costs about four inexact answers in 30,000, to avoid 0.4 innocent hosts.

It is not sound. A blind host in the middle of a pipeline has a waiter on each side, and either one's dead
GPU could explain both. I have not seen that name anyone, and suspecting both costs the second row above.

A blind host at half speed is the same kind of case. It was named 57 s after its peers last met it, which
is 12 s late in a 45 s step. A sound host can take twice as long over a step, so it now gets that long. The price
is that a hang on a blind host, in steps of 30 s or more and with no peer in its replica, can take up to 95 s.

## Late verdicts

| Verdict after | Why | Now |
|---|---|---|
| 62 s | A control's agent seemed new, because its age in an old report was compared with the suspect's stillness now | An agent that saw its rank start knows all its pauses |
| 80 s | The only twin's agent really was new | A tensor peer's agent serves in its place |
| 71 s | A twin's wait for the blind suspect was taken for a pause that they shared | Other replicas' waits excuse nothing |

## Batches

All on seeds that no fix had seen, each at a different state of this work. Those made for one coincidence
are not comparable with the rest, and skip the check of harm.

| Drawn | First seed | Runs | Failed | Not exact | Innocent | Late |
|---|---|---|---|---|---|---|
| A blind host on or beside a hang or a dead GPU, before any change | 112000000 | 220 | 14 | 11 | 1 | 3 |
| The same, with its last report kept | 120000000 | 452 | 20 | 12 | 3 | 8 |
| Every run has a blind host, and many have several; the rule as built | 124000000 | 623 | 8 | 5 | 0 | 4 |
| Faults in pauses, restarts of coordinators, storage, new agents | 126000000 | 599 | 8 | 1 | 0 | 4 |

## Wrong guesses

- I first said that a later stage had more data if its twin had enqueued more. CPUs run ahead by different
  amounts, so two blind first stages were suspected in a loader pause. Only completed operations count.
- That test needs the twins' reports, and nobody asked for them. A hang went unnamed until its agent was back.
- Doubting a lone waiter also doubted one that had lost its connection, so crashes on blind hosts became
  ambiguous. Only the ending of a process does that before the time-out.
- I first named nobody when any two hosts were slow to load. Two hung GPUs in one replacement then held it
  out for good. A host on which some rank has loaded is not held by storage.
- "Storage spares a few hosts" was mostly a fault of the simulator, which left late spares out of a job-wide
  stall. Three hosts that are most of a job and idle at one point still count as one cause.
- I could not reproduce a peer being named on an old report after the coordinators stalled, in about 300 runs
  made for it. They did show a verdict on nobody, from coordinators that counted their own sleep as a stall.

## `firstfault run` has no stand-in

Its agent is inside the command, which restarts it after an error. So a host is blind only if the command
gets SIGKILL. I tried that with four nodes of `examples/unchanged_pipeline.py` and a 10 s time-out. There
was no verdict while the job trained on. A rank that was then stopped was named after 10 s, both on the
blind node and on another. A stand-in would be one more child than torchrun leaves, so I added none.
`run` does have to end one that an earlier `firstfault agent` left, and did not.
