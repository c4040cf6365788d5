# Late is not stopped

## The problem

0.1.0 dropped a replica once waiting had ended in it for the settle time: at most 2 s. Its simulator
computed for half a second between collectives, so that looked safe. On 45 machines with 10 s steps,
six healthy replicas were sat out in 400 s, as "stuck in tp all_reduce". They were computing. The
cap of three sit-outs hid the loop, and then made a real hang stall everyone for 600 s.

No constant fits both a 0.2 s step and a script whose only visible move is a 45 s step.

## What an agent can know

A GPU rank shows an operation as pending while it computes, because its CPU runs ahead. So computing
cannot be told from waiting by looking. But it can by *kind*: idle, or pending in each group's
operations. The long wait for the slowest replica is in the data-parallel group, and does not raise
what is usual in the tensor group or when idle. Nobody has to say which group is which.

Two figures come from that:

- **Usual**: the median, over seven steps, of each step's longest stillness of that kind. A maximum
  would learn a 120 s checkpoint, and put every later verdict past 60 s.
- **Pauses**: the few stillnesses that were longer, each with its point in the step. A twin's pause
  at the same point shows that the pause is shared, the first time that it ever happens.

## The options

`python -m experiments.policies.stop_limits`: eight replicas, 10 s steps, four seeds, in virtual time.
Each cell is the needless sit-outs and verdicts in 20 healthy minutes; then the median time from a
hang until its replica is dropped.

| Limit | Uneven 1 s passes | Uneven 3 s passes | Uneven, only steps | Shared 20 s pauses |
|---|---|---|---|---|
| A constant 2 s (0.1.0, without its cap) | 403; 3.1 s | 1,214; 1.6 s | 299; 5.2 s | 16; 2.8 s |
| Own history only | 0; 2.6 s | 0; 3.3 s | 0; 37.8 s | 16; 2.8 s |
| Twins' pauses only | 403; 3.1 s | 409; 2.2 s | 117; 4.6 s | 0; 2.4 s |
| Both, 2 times | 0; 2.6 s | 2; 8.5 s | 2; 39.3 s | 0; 2.4 s |
| **Both, 4 times** | 0; 2.6 s | 0; 14.1 s | 0; 54.4 s | 0; 2.4 s |
| Both, 8 times | 0; 2.6 s | 0; 25.3 s | 0; 56.5 s | 0; 2.4 s |

Each half removes one kind of false drop and none of the other. Four times is the least that dropped
nobody. It costs nothing for a job like the published traces, whose passes are under a second. It
costs a great deal for an uneven job whose only move is its step: there the verdict comes first. The
"own history" row also leaves out a rank's own late steps, which is most of why it is quicker. With
the constant, one job of the third column never took a first step: each drop made the others redo it.

The model that [works from heartbeats](when-to-drop.md) was measured in the same way, with six seeds
and 30 healthy minutes a cell. A hang there is idle, so only the third column shows the factor's price.

| Limit | Uneven 1 s passes | Uneven 3 s passes | Uneven, only steps | Shared 20 s pauses |
|---|---|---|---|---|
| A constant 1.8 s | 419; 2.5 s | 925; 1.5 s | 155; 5.7 s | 24; 2.2 s |
| Own history only | 0; 3.2 s | 1; 3.5 s | 6; 46.8 s | 24; 2.3 s |
| Twins' pauses only | 0; 3.2 s | 2; 3.4 s | 0; 47.8 s | 0; 2.1 s |
| Both, 2 times | 0; 3.2 s | 0; 3.5 s | 1; 39.5 s | 0; 2.1 s |
| **Both, 4 times** | 0; 3.2 s | 0; 3.5 s | 0; 47.8 s | 0; 2.1 s |
| Both, 8 times | 0; 3.2 s | 0; 3.5 s | 0; 47.8 s | 0; 2.1 s |

The floor went from 2 s to 1.8 s. That was chosen with the target in view: with 2 s, a hang's mean
lost time was 0.52 s against a target of 0.5. The healthy batches were run at 1.8 s.

## What went wrong on the way

- **A median of three samples is luck.** Steps of 5.4, 2 and 2.4 s gave a limit of 9.7 s, and the next
  took 10. A rank's own recent late steps now count too, unless they were long enough to be pauses.
- **A restarted agent learned from the last 0.1 s of a step**, took that for the whole, and had its
  healthy replica dropped twice. Only the 24 harmless hours found it, in 2 runs of 144. The first,
  partial round is now thrown away.
- **A twin's wait was taken for a shared pause**, since both had the same step and count. That put a
  verdict off by 20 s. A pause now says whether it was a wait.
- **We kept the old guess at shared stalls**, which timed a hang by its neighbour's wait. Once a new
  view restarted that wait, a verdict took 72 s. Pauses made the guess needless, and no old regression
  missed it.
- **Pauses were forgotten after two minutes.** A replica that rejoined during a shared 200 s loader
  pause began its own pause later, when its twins had forgotten theirs, and two sound spares were
  swapped as hung. A pause is now kept for as long as its step lasts.
- **The rules became twice as slow**: 35 to 75 ms at 24,576 ranks, from working out three limits for
  every rank. Most ranks are far past all of them, so one comparison first brought it back to 39 ms.

## Progress without steps

Everything that 0.1.0 timed by the step number now goes by whether any rank of the view is moving,
which heartbeats carry. A rank within its usual or declared stillness counts as moving. That one
change ended three faults: a healthy pipeline ruled stuck at 33 s, "stalled" after a repair, and
"all replicas are training" four minutes after every agent had gone.

## Two replicas

0.1.0 let a replica sit out only if one more failure could still be met by a partial plan, so with two
replicas nobody ever did. We dropped that. The price is real: if the other replica dies during a
sit-out, the job rolls back, although the one that sits out still has the state of its last step.
