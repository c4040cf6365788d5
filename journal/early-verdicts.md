# Early verdicts

## The problem

A dead host, a dead port and a hang were all named at 48.5 s, though the replica had sat out since the first seconds.
The evidence was ready. What kept the verdict back was that it meant a page, and soon a plan.

## Options

| Option | Why not |
|---|---|
| Lower the stall limit to 10 s | In an earlier trial, a 15 s flap cost 14 replica-steps in place of 3, and 4 of 80 healthy jobs quarantined hosts |
| Judge once more with limits of 3 and 10 s, as the deadline does with 45 s | Not built. It would double the rules' work at every look, and name a host on evidence that is safe only because it is old |
| Let a lead carry a shorter proof, which needs more witnesses | Chosen |

A lead stays a lead, so the pass that plans rest on is as it was, and no plan can come sooner. The two short proofs,
`outage` and `stop`, have shapes of their own, which lets the verifier ask more of them.

The page needed a record. An early verdict is confirmed in a coordinator's memory, and hooks follow the ledger, so an
origin with no spare would never have paged. `Lasted` is written only when the plan does not come at the stall limit.

## Numbers

Seconds from the fault to the verdict, in one run each, with shipped limits.

| Fault | Before | Virtual time | Real processes | Under `firstfault run` |
|---|---|---|---|---|
| A dead host | 48.5 | 4.7 | 3.6 | 3.8, and 4.2 for an unchanged script |
| A port that logs its loss | 48.5 | 3.0 | | |
| A port that logs nothing | | | 4.3 | |
| A hang within a step | 48.5 | 10.9 | 10.5 | 10.8 |
| A dark rack of three hosts | 48.5 | 4.5 | | |

The plans came at 50.0 to 51.7 s in virtual time. On real processes, a dead host was one cut from both networks.

## Wrong guesses

- A second dead host was named together with the first, as if they shared a switch. When the first came back, its
  replica still counted as lost, so the job rolled back without asking it to save. A host is now named early once.
- We took "its kernel answers" to clear a host. That answer stands for 4 s, so a dark rack became two verdicts in 2 of
  about 44 runs. Handshakes that now fail outweigh it. A refusal by a host with no agent can be as stale.
- An early incident stayed open until its replica trained again. It would then have stood for a second trouble in that
  replica, so it now closes as soon as its own root is back.
- Coordinators that woke from a pause paged for a flap that had long ended. They now count only time spent listening.

## An outage of the whole network

Every port has then been down for the stall limit, so the last to return were swapped as soon as a spare was back.
The verdict is true, and the plan is what was wrong. Those hosts now get the stall limit again from each other host's
return. A dark rack does not get that, since the job trains on without it and the swap is cheap.

## Restarts that stand still

A new process may hold still for twice `resync_s`, and the stall's clock began only after that. Storage that stalled
in a restart had no verdict for 298 s in one drawn run, and 898 s in another. The clock now starts once `resync_s` has
passed, and the allowance puts off only the plan. We left a job's first start alone: nothing says how long it takes,
and a verdict there would page for every slow healthy one. For the same reason a hang in an export, or after the last
loop, still gets none.

## What the fuzzer found

The first batch had 662 `attribution` runs and 331 `everything` runs. None named or convicted a sound host. Seven failed.

| Runs | Cause |
|---|---|
| 2 | A dark rack got two verdicts, as above |
| 1 | One lost ping made an open path look new, if its handshake was answered first. A wait counts only once its path has been open for half of it, so a GPU that died in an operation was named 25 s late |
| 1 | Storage stalled in a restart, as above |
| 1 | Healing was retried with nobody left to heal from |
| 2 | The checker timed an error that no rank had reached, and forgot a mismatch whose fault had just ended |

[The batch after most of these fixes](../docs/accuracy.md#live-verdicts) was smaller. An `attribution` run costs about
5 s of one core, and an `everything` run 10 s, so the 40,000 runs that we aim for would take 70 core-hours.

## Conditions

Counted as in [origin and fault](origin-and-fault.md), over `attribution/`. Other work came between the two changes.

| Change | Before | After |
|---|---|---|
| Early verdicts | 1,509 | 1,554 |
| Clocks for slow restarts, and across restarts of coordinators | 1,601 | 1,609 |

The aim was a fall, and we missed it. We had expected to delete what dates a stall from before its first probe, such
as the three clocks of a silence and a port's last report. But those also time the plan, and they still give the only
verdict in jobs of two hosts or with time-outs of a few seconds.
