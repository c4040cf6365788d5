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
