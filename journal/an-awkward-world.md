# A simulated world as awkward as real jobs

## The problem

The first release passed its simulator and then dropped healthy replicas on real programs. Every
simulated step was four equal stretches of an elastic script. So the world had no long or uneven
pass, no pause, and no script without steps, and a healed path carried traffic at once. At 10 s
steps a rank also stood still for 2.5 s at a time, which no published trace shows: no pass in them
takes over 1 s. The simulator was too kind in some ways and wrong in others.

## What a pass is

A long step needs more moves. The cheap way is to keep the four stretches and let a rank publish a
move each second with no message. The dear way ends every pass in a real tensor sum and a real
pipeline send, forward and backward in turn. `experiments/passes/compare.py` runs both. CPU time is
for 180 s of 256 ranks, on one core of a busy 32-core machine. The other figure is over ten hangs
spread across a step, in a pipeline of 8 stages.

| Step | Passes | CPU time | The replica still moves after a hang: mean, worst |
|---|---|---|---|
| 10 s | real | 4.6 s | 1.5 s, 2.5 s |
| 10 s | silent | 3.5 s | 3.7 s, 7.0 s |
| 45 s | real | 4.5 s | 1.5 s, 1.7 s |
| 45 s | silent | 2.4 s | 16.9 s, 31.5 s |

Real passes won. With silent ones, a hung rank's own tensor group goes on moving for many seconds.
A rule that never drops a moving replica would then look slow for a reason that no real job has.
With real passes, both the delay and the cost of a simulated second are the same at any step
length. As processes over TLS, a rank takes 10 to 13 ms of CPU for a 10 s step, so the main job
needs about 30 cores.

Only the first two microbatches in each direction carry the toy model. The rest are real messages
whose values are dropped. So the recomputation that checks every state needs to know nothing of
passes or traces.

## Two things that the old rank got wrong once passes were long

- **A hang took effect up to a whole step late.** The CPU enqueued up to three operations ahead,
  and a hung rank finished those. With no tensor group and one stage, the gradient sum was enqueued
  as the step began. Now the CPU stops at the end of the current pass. We expected this to re-aim
  old regressions, and planned a second mode for short steps. None failed, and 450 fuzzed runs in
  each of two modes passed both before and after, so there is one mode.
- **Pacing hid lost time.** A rank made up for a wait by cutting up to three quarters from its next
  stretch, which stands for communication that overlaps computing. With one pass a step, that would
  swallow a 7 s stall in a 10 s step. The overlap is now at most three quarters of a default pass,
  so never over 0.75 s. It is nothing after a pause or a regroup, or in a trace.

## Traces

Even passes compute first and communicate afterwards, so that a step takes `step_s` however deep
the pipeline is. A trace replayed that way would have no bubbles, and no stage would ever wait long
for another, which is the awkward part. So a traced pass starts only when its input has come. The
steps then come close to the source's with no tuning, though the traces leave out communication and
the optimizer:

| Trace | Median step, simulated | In the source |
|---|---|---|
| `long-last-stage` | 2.03 s | 2.2 s |
| `uneven-sequences` | 8.88 s | 9.1 s |
| `one-slow-worker` (not shipped) | 45.0 s | 46.7 s |

A spare takes a twin's times. Taking the next replica's would sometimes copy the slow worker, and
with two replicas so would the median twin. So the times are also divided by that twin's own
slowness against its stage's median. The same sum lets a slow host stay slow in another stage.

`uneven` is log-normal and capped at 3, because stage 0's backward passes in `uneven-sequences` have
a logarithm with a standard deviation of 0.32, and the longest is 2.9 times the median. A replica's
stages share each draw, since a long sequence is long everywhere. With 32 replicas and 0.32, a 10 s
step takes 11.1 to 14.9 s. Our first run gave a median of 39 s and we suspected the draw. It was the
first release's rule, which sat out replicas that were merely late: with sitting out off, the steps
were as above. So the new world showed that fault on its first run.

## Unchanged scripts

Hiding the vote from the agent would have been less work than removing it. But a rank that waits in
an unseen vote looks idle, and an idle rank is a suspect. So there is no vote, and a fault can leave
a step applied by some stages only. Channels lose their `tp` and `dp` names too, since a real
script's groups have only numbers. The one hidden operation is the rendezvous at the start, which
nobody sees in a real script either.

## A pause and a new view

A new view interrupts a simulated pass at once. It does not interrupt a pause, because a real rank
is then in the script's own code. Otherwise a replica that pauses alone would be cured by being sat
out. A real CPU job cannot drop a pass either, so regroups here are up to one pass too quick.

## TCP's back-off

After a cut, a probe gets through at once, but a connection stays silent until its next
retransmission. A 14 s cut stalls a job for 25.4 s, and for the last 11 s nothing is visibly wrong
with any path. That is when an innocent host gets blamed. It is off by default, because a scenario
promises that its job rides out any cut shorter than the time-out, and with back-off only cuts
under about half of it are safe.

## Job-wide faults as real processes

The director aimed a job-wide fault two steps ahead, so that no rank could have begun that step.
That was 1 s at the old steps, and is 20 s at the main job's. It now aims at the next step, unless
that may begin within a second.
