# One clock for each stall

## The problem

Each rule timed its own evidence. When a hung rank's host died, the hang's 50 s were thrown away and the silence began
its own. The fallback that named nobody started again at every new view, and waited while any lead was being timed.
Eighteen saved scenarios were late, by up to 163 s, and one by 605 s.

## Options

| Option | What it gives | Why not |
|---|---|---|
| Keep the fallback at 55 s, and never reset it | A verdict by 56 s | It misses 50 s, and covers only a stall of the whole job |
| Fire the fallback at 50 s | The limit, to the letter | Proofs come at 50.0 to 52 s, so every hang and dead host would get two verdicts |
| Lower the stall limit to 45 s for all rules | One pass | Every plan comes 5 s sooner, or each of a dozen rules must say whether it is ripe |
| Judge once more at the deadline, with a lower limit | The real proof by 50 s, or the leads | It costs one more pass over the evidence for each stall |

We chose the last. The ordinary pass is as it was, and it ignores early verdicts. So no plan can come sooner, by
construction: an early verdict is held until the ordinary pass finds the same thing, and its waits are timed from then.
If that pass finds something else, the new verdict refines and closes the early one.

The clock belongs to a circle, not to a host or a rule, since the suspect is just what changes in the late cases. A
lead's own evidence can date it further back, so a coordinator that restarts loses little. It runs on leads and not on
waiting ranks, because a rank that waits for a peer's declared section has no allowance of its own.

## The eighteen late scenarios

| Cause | Scenarios | Ended as |
|---|---|---|
| The clock began again | 3 | A verdict at 49 s that names nobody, and then the host |
| A held verdict on a dead path hid a new stall | 1 | Such a verdict is about the end that is out, and not the job |
| A slow rank was taken to show that a dark rack ran | 1 | The exact verdict, in time |
| The coordinators' deadlock | 1 | Mended in the ledger |
| The stall had a verdict in time that named nobody | 2 | The checker now counts that |
| A dead GPU or a mismatch behind a fault that had its verdict | 3 | Nothing can show it, so the checker does not count that time |
| The checker began its clock too soon | 7 | A storage stall strikes a step that nobody has begun, a path to a replaced host stops nothing, two splits can leave no majority, and a warm-up is start-up |

So only six were the product's. Twelve went by a change to the checker, which someone else should read.

## Wrong guesses

- The hurried pass read probes that were 45 s old, since a prober reports only at the stall limit. With 40 s steps a
  dead host got a verdict that named nobody, and the right one 3 s later. An early verdict leads to no plan, so the
  coordinators' own clock now serves for it.
- An early verdict let a replica begin to save for a rollback. It then closed as resumed, and when the real verdict came
  the time for saving was spent, so the job rolled back without the save. Early verdicts now start no rescue.
- A clock was kept for three settle times after its last lead, to outlast a new view. A job with 0.2 s steps trained
  eight steps in that gap, and its next pause got a verdict at once. A clock now fires only if the last look saw it.

## What it does not do

A dead host is still named at 49 s, and not in 6. The hold on early verdicts is what a quicker one needs, but that also
needs failed knocks as its evidence, and hooks that stay quiet until the plan.

## The rules in 0.4.0

The [manual](../docs/attribution.md) gives what a user needs. These are the details that it leaves out.

### One clock for each stall

A stall belongs to the replicas that train, or to one replica that is out of the view (`stall_clock.py`). Its clock runs while any lead is open there, through new views, new suspects and restarts of coordinators or agents. After 50 s with no proof, it gets an `unattributed` verdict with the leads. Three or more replicas that are held up out of the view share it. It waits up to 7 s for a proof that is about to be complete, or whose evidence has just gone out of sight. A later proof refines and closes it, and if the stall ends first, it closes as resumed. A job with no root is restarted once a time-out has passed or a rank is lost, and otherwise after three time-outs. Those count from when a held verdict's host was last shown, and an elastic job also gets the time that TCP may back off, unless probes rule out a cut.

The clock does not run during start-up, a declared section, or time without a quorum. So a rank that hangs as it loads or in a long section is named once that allowance has run out, or 50 s after a peer that was started with it has begun to wait. Until then, `status` lists a host as a suspect once its rank has been still for 50 s, unless all that work with it are so too.

### Time limits

The **stall limit** is the group's time-out or 50 s, whichever is less, but at least 1.25 times the rank's usual stillness. It runs from the root's last move, and no plan answers a shorter stall. Declared long sections, and pauses or suspensions that a twin shared, do not count toward it. The usual stillness is that of the last seven steps.

The **settle time** is 1.25 steps, kept within 1 to 2 s and half the stall limit. A rank is reported once it has been still for that long, and for twice as long as usual or 5 s longer than usual, whichever comes first. Heartbeats come at least every 0.5 s. Past 65,536 hosts, both periods stretch with the job, up to four times. `Timing` in `job/spec.py` has the formulas.

- A process's death waits 0.25 s for others like it, or the settle time if no twin has got further.
- A wait that spans a healed cut is put down to that path for as long again as the cut lasted, up to 120 s, because TCP backs off. Any part of a wait that nobody probed may have been such a cut, so probes must then pass for as long again.
- Once every rank has entered `init_process_group`, it gets 50 s whatever the time-out, since it may wait for name servers.
- A replacement's first pass may compile, so if it stalls there, its plan waits for the time-out.
- Nobody sees the last move on a host with neither agent nor stand-in, so its stall is timed by its peers' wait, and it is named only after three times their usual time between meetings, or at the time-out.
- A host's silence counts from when probes could first have seen it, which is up to four heartbeats after its last.
- A silent host is still named if another fault's plan has replaced its ranks meanwhile.
- A host is silent only if probes fail too. If its ranks still serve their peers, it has only lost its agent. The same is assumed while its kernel answers and its replica sits out with another host in trouble, while it waits with a host that has a fault, or until a rank that trains has missed it for the stall limit. But if its stand-in has real-time priority and the job has stood still since it fell silent, it has frozen. Otherwise a host that alone waits for it is a candidate too.
