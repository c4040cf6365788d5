# Provisional verdicts, and one deadline

## The problem

A dead host, a dead port and a hang were all named at 48.5 s, though the replica had sat out since the first seconds.
The evidence was ready. What kept the verdict back was that it meant a page, and soon a plan. The 48.5 s came from a
second pass of all the rules with a limit of 45 s, so a pause of 46 to 49 s, which the job rides out, got a verdict too.

## Options

| Option | Why not |
|---|---|
| Lower the stall limit to 10 s | In an earlier trial, a 15 s flap cost 14 replica-steps in place of 3, and 4 of 80 healthy jobs quarantined hosts |
| Judge once more with limits of 3 and 10 s | Not built. It would double the rules' work at every look, and name a host on evidence that is safe only because it is old |
| Let a lead carry a shorter proof, which needs more witnesses | Chosen |

A lead stays a lead, so the pass that plans rest on is as it was, and no plan can come sooner. The two short proofs,
`outage` and `stop`, have shapes of their own, which lets the verifier ask more of them.

The page needed a record. A provisional verdict is confirmed in a coordinator's memory, and hooks follow the ledger, so an
origin with no spare would never have paged. `Lasted` is written only when the plan does not come at the stall limit.

## Which still ranks are named early

The first version named any rank whose replica sat out within a step. That includes one that sleeps until a file
appears. The agent already read each still rank's stack and system call, and now also counts how often it finds the main
thread running. We chose that over CPU time, which falls on a busy host, so that a starved spinner would pass for a poller.

| The main thread | Gets |
|---|---|
| Is suspended | A provisional verdict, in any job |
| Spins or waits for its device, within a step of an elastic job | A provisional verdict, whether or not its replica may sit out |
| The same between steps, or in an unchanged script | A verdict at the stall limit. A rank that evaluates alone for 30 s looks the same, and healthy jobs do that daily |
| Sleeps in one call, or waits for a lock or a child | A verdict at the stall limit |
| Keeps waking, runs an event loop or joins a thread | No name. Its host is the first lead |

The last row has a price: `while not event.query(): sleep(1)` on a dead GPU is no longer named, and its replica restarts
only at the time-out. Nothing outside the process tells it from a poll for a file. A script that trains in a thread joins
it for good, so a join excuses a rank only if the main thread made the last move.

The simulator first showed `device` only for an injected hang. Five pairs of runs that must look alike then differed,
which is how we saw that this leaked the injector's knowledge. A simulated rank that computes now shows `device` too.

## Deleting the second pass

The deadline is now the stall limit itself, and only ever gives `unattributed` with leads. It waits up to 7 s for a proof
whose clock is at most 5 s behind the stall's, or nearly every hang would get a nameless verdict a moment before its real one.
Two rules had leaned on the second pass:

- A silence that is dated by an older stall. It is now one more short proof that a lead carries.
- A lone first stage that may await data. It is now judged at the stall limit.

Within an allowance, `status` lists long-still hosts from heartbeats alone. Reports would have cost a message from every
host in each long start-up, and a lead inside the rules would have started the stall's clock.

## Wrong guesses

- A second dead host was named together with the first, as if they shared a switch. When the first came back, its
  replica still counted as lost, so the job rolled back without asking it to save. A host is now named early once.
- We took "its kernel answers" to clear a host. That answer stands for 4 s, so a dark rack became two verdicts in 2 of
  about 44 runs. Handshakes that now fail outweigh it. A refusal by a host with no agent can be as stale.
- A provisional incident stayed open until its replica trained again. It would then have stood for a second trouble in that
  replica, so it now closes as soon as its own root is back.
- Coordinators that woke from a pause paged for a flap that had long ended. They now count only time spent listening.
- A hang whose host then died was never found again as a hang, so its page waited 54 s from the verdict, or 65 s from the
  fault. The proof's own window now counts.
- After an outage of the whole network, the last ports to return were swapped as soon as a spare was back. Those hosts
  now get the stall limit again from each other host's return.
- Hosts that may be off the network are named together, so all must first be settled. On real processes, a sound host
  that only the cut-off one had probed was never settled, and held the verdict back. Witnesses now probe such a host.
- We timed a busy rank from its last move. One that had waited 48 s for storage was then named in the first moment of
  its next pass. It must now have been busy for the whole window.
- A new process has only the site's guess of a step to go by, so with passes of 45 s a sound one was named after 40 s,
  just as its twins ended theirs. Unless its replica has sat out, its control must now have waited as long.
  That was not enough, since a replica also sits out for another that it is tied to. A guess now names nobody early.

## The main job

0.3.0 and f3ab4c89 ran `scenarios/tessellate.toml` in turns on one machine of 32 cores. Times are seconds from the fault.

| Code | Dead GPU | Dead host | Hang | Lost, in all | CPU seconds |
|---|---|---|---|---|---|
| 0.3.0 | 0.19 | 48.7 | 49.4 | 20.5 | 8,290 |
| Early verdicts | 0.15 | 6.3 | 13.6 | 17.9 | 8,186 |
| 0.3.0, which failed | | 103.2 | 73.8 | 180.5 | 8,934 |
| Early verdicts | 0.13 | 6.7 | 14.9 | 28.6 | 8,397 |
| 0.3.0 | 0.21 | 48.6 | 49.3 | 17.9 | 7,981 |
| Early verdicts | 0.28 | 5.1 | 11.5 | 17.3 | 7,922 |

In the failed run the virtual machine's cores waited 2,734 s for their host, against 15 to 153 s in the others. So it shows the known
lateness on a starved machine, and says nothing of either version. Plans came 51 to 52 s after a dead host or a hang in every other run, as
designed. The dead host missed its 6 s twice. Virtual time gives 4.1 s for small jobs, and we have not traced the difference.

## A shared outage was forgotten

A sample of 186 of the bug scripts that CI leaves out had three failures.

- **core-n3** was a real regression. Whether a host went away with another was noted at its verdict. That now comes after 3 s, and another
  host's silence counts only from 5 s. So with plans paused, two outages of one switch got a sound host quarantined and drained. The `Lasted`
  record now notes it again at the stall limit, where the verdict used to be. The script failed before that and passed after.
- **core-g1** takes any verdict for its bug, and its flap of 6 s now gets a provisional one that closes as `resumed`. It needs replacing.
- **verdicts-20** fails in the same way on 0.3.0. It wants a slow host quarantined, which by the manual takes a second origin.

## The rules in 0.4.0

The [manual](../docs/attribution.md) gives what a user needs. These are the details that it leaves out.

These roots are named before the stall limit, with `provisional` set (`origins.py`):

| Shape | Root | What must hold |
|---|---|---|
| `outage` | A dead or frozen host | A majority of coordinators has missed it, and for 3 s three other hosts have failed to reach its kernel. A job with only two other hosts needs both |
| `outage` | A dead port | Its host has reported it down for 3 s and the job uses it, or three hosts have failed to reach it for as long |
| `stop` | A hung rank | It has been still for four times its usual stillness and at least 10 s, and a control got past it. It is suspended, or it is within a step of an elastic job and spins or waits for its device. Unless its replica sits out, its control must have waited as long |

Any other still rank is only a lead until the stall limit. Hosts that leave the network together share one verdict, and none is named early if they are most of the job.

Until the stall limit, a provisional verdict causes no page, strike or plan, and closes as `resumed` if its root returns. At the limit it gets its plan, or a `Lasted` record if that plan must wait, and either pages the operator. If the rules then find another kind of trouble, a new verdict refines and closes it. Another fault's plan may move the host out sooner, which does not count as its failure.
