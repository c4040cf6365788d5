# The last wrong verdicts

## The problem

After [one model of blame](one-model-of-blame.md), about 0.2% of fresh incidents still got a wrong
answer, and I believed that nearly all needed a dead agent. Reading every failed run of a new batch
showed otherwise. Of its 73 wrong, late or missing verdicts, about a third went away once a host with
no agent could speak. Most of the rest had one of two causes: a clock that was restarted for no good
reason, or a control that was trusted for more than it had shown.

## A host with no agent

A GPU dies in a receive from a host whose agent is down. Or that host hangs before its send. Every
other host sees exactly the same in both worlds, so no rule can be right in both.

| Option | Result |
|---|---|
| Call every such case ambiguous | Sound, but a hang behind a dead agent is far more common than its double, and would never be named. Not built |
| Let a waiter's `awaits` decide | It works in the simulator. Real PyTorch does not report it, so the figure would be false. Not built |
| Count on the supervisor | systemd already restarts the agent after a second. The fault that matters is an agent that stays down, and simulating a restart would only have deleted that fault |
| A thread in each rank answers probes | A hang that holds the interpreter's lock silences it, and a dead rank has none. Not built |
| **A read-only stand-in** | Built |

The stand-in is the agent's own core in a shell that can only answer probes. To the rules its host is
one that is cut off from the coordinators, which they already handled, so it added no rule. While the
agent runs it is `sh` blocked on a pipe, and not a second interpreter on every host.

It changed what the fuzzer's dead agent means. For two batches every dead agent had a stand-in, and
the rules for a blind host were not drawn at all. That was a lighter load, which a review caught. A
third of dead agents now have none. Those rules stay, since a stalled agent keeps its port and gets no
stand-in, and they still have the wrong answers that no evidence can prevent.

Five of the eight innocent hosts in the first batch of blind hosts were this very case: a dead GPU
beside one. Where anything sets the waiter apart, the verdict is now ambiguous: it was stuck before the
other host went blind, or it has not followed a view. Where nothing does, the blind host is still
named. So is one that is merely twice as slow in a 45 s step, because the verdict is due in a minute.

The stand-in brought two wrong answers of its own. It misses a second of the kernel's log, so it
vouched for a port that had come back; it now says nothing of ports that it has not watched. And a
refusal stands for 3.5 s, so one from before it started made a dead path look open.

## Clocks and controls

| Symptom | What was missing |
|---|---|
| A dead GPU was named 60 to 95 s late. This was the commonest late verdict | Every new view restarted a waiter's clock. A wait inside a replica lives through views, and so must its clock. So does a wait that was the reason for the view |
| A host at half speed was named as a shared stall ended | A twin's pause was reduced by three usual passes, in case it was only uneven work. A pause now says what its rank's usual work was (`Pause.usual_s`) |
| Hosts were named as they loaded | The waiter had been started a minute sooner, or was a survivor, or was the one host in four that storage had spared. A rank now says how long it has loaded (`loaded_s`), and most must have |
| The only replica that trained was named in a storage stall | A joiner was no control, except as a last resort. Now it never is |
| A twin left a shared pause first, and the rest were named | Its pause was not on record: it had become usual, or short waits had pushed it out, or its agent was new (`watched_s`) |
| The first stage of a lone pipeline was named while it waited for data | Nothing tells that from a hang until the time-out, which no sound job reaches. It is named only then. This trades a wrong answer for an inexact one |
| A dead rack counted as alive after a long pause | Ranks run on for a moment without a dead peer. Only an unbroken stretch shows that it served them |
| A dead GPU on a cut-off host got no root at the time-out | How long it had waited was in its first symptom, which is not relayed. It is now in its position (`failed_after_s`) |
| A dead path between two cut-off hosts named one end | Nobody could ask either to probe. Such a host now probes those that it waits on |
| A verdict with no root came 3 s before the root's | The stall was older than the fault. It now waits for a suspect whose clock is running |

## Wrong guesses

- I first took a control's loading time to be its longest stillness while it loaded. A rank can begin to
  wait without a move, so that stillness was booked as a wait, and the control seemed to have loaded at
  once. It named sound hosts in dozens of runs of the next batch, though every old failing file passed.
- I first let any first stage plead that it waited for data. One with tensor-parallel peers has controls.
- I stopped counting a twin that still loads as a control for an exception. That did not fix the run
  that it was meant for, and left three exceptions at start-up with no root. Reverted.
- Ending a simulated hang through the host's queue fixed one fault of the simulator, in which a hang
  that ended as its host thawed began afterwards, and caused another. Only a host that is behind queues it.

## Left as it is

- **A shared pause of over 50 s still gets a verdict that names nobody.** It could wait as long as the
  last such pause took. Then a storage stall at a checkpoint would be reported minutes late.
- **A one-host replacement that hangs as it starts is named after its allowance.** The survivors' own
  start is no control, since a spare's caches are cold.
- **A hang as an unchanged script starts is late if its first pass takes 20 s or more.** It gets three
  times as long as its control took, up to 50 s more. A quarter more would pass the simulator, whose
  hosts all load equally fast, and would name real hosts that start cold.
- **The deadline check is stricter than the rules in two places.** It times a hang from at most one pass
  after the fault, though a hung rank that was waiting moves once more when its peers arrive. And it
  times a dead path from about the step's end, though a pause can keep the path unused for longer. These
  runs are counted as late.
- **A death waits up to the settle time unless a twin is ahead.** A twin that is alive, and not yet past
  the point, may be about to die alike.

Two hosts that froze together were once named 12 s apart. In three runs of real PyTorch they now
shared one verdict.

## Batches

All are `sim fuzz --mode attribution` on seeds that no fix had seen. Other parts changed between them.
Runs that took over 100 s of real time, or that the batch's time ran out for, are left out.

| State | First seed | Runs | Failed | Not exact | Innocent | Late |
|---|---|---|---|---|---|---|
| Before this round | 81024000 | 29,820 | 121 | 47 | 14 | 34 |
| A stand-in for every dead agent; the wrong loading time; a passing fault in rejoining | 82087000 | 28,112 | 182 | 87 | 82 | 5 |
| Those two fixed; still a stand-in for every dead agent | 84216000 | 29,999 | 29 | 9 | 1 | 18 |
| A third of dead agents have no stand-in. Only seeds that draw one, and every eighth other | 88450000 | 19,259 | 34 | 18 | 8 | 10 |
| A lone waiter can be a suspect. The same choice of seeds | 94010000 | 12,858 | 44 | 18 | 2 | 18 |
| The end of the round, at `cec5743`. All seeds, and none left out | 96000000 | 30,000 | 23 | 10 | 2 | 11 |

About a third of the runs in the two batches of chosen seeds had a blind host, against one in fifteen of all
seeds, so their rates are not comparable with the others.

What came of those two hosts is in [blind hosts and false controls](blind-hosts-and-false-controls.md).
