# Sitting out is the default

## The problem

A hang or a dead host is blamed only after the stall limit, because anything shorter may pass. Real
time-outs are 30 s to 10 minutes, and all that while 191 healthy replicas wait for one.

## The options

Wait, or drop the stalled replica from the view after the settle time, with no blame and no restart,
and let it catch up if it recovers. Both are in the product (`policy.sit_out`).

`python -m experiments.policies.compare sit-out 8` gives each the same eight days in virtual time:
16 replicas, 2 s steps, six faults a day. On a bad day the faults last (hang, crash, freeze, dead
port). On a harmless day they pass within 90% of the stall limit. The share is of ideal
replica-steps; lost time is the survivors', median and worst of 48.

| Time-out | Day | Waiting | Sitting out | Plans, either way |
|---|---|---|---|---|
| 5 s | bad | 89.1%; 6.0 s, 7.0 s | 92.3%; 4.0 s, 4.5 s | 48 |
| 5 s | harmless | 97.4%; 2.0 s, 3.7 s | **96.8%**; 2.0 s, 4.5 s | 0 |
| 30 s | bad | 66.3%; 31.2 s, 32.0 s | 93.0%; 4.0 s, 4.7 s | 48 |
| 30 s | harmless | 85.7%; 14.0 s, 26.2 s | 95.4%; 3.9 s, 4.5 s | 0 |
| 600 s | bad | 81.5%; 51.6 s, 601.5 s | 98.2%; 4.0 s, 4.5 s | 48 |
| 600 s | harmless | 97.0%; 24.3 s, 44.6 s | 99.3%; 4.0 s, 4.5 s | 0 |

Days are longer at longer time-outs, so compare along a row only.

## The choice

Sitting out caused no false plan, and trained more in five rows of six. It loses 0.6 points on a
harmless day with a 5 s time-out, where redoing the step costs more than the wait that it saves.

## What went wrong on the way

- The first measurement showed almost no gain: a median of 30.5 s against 31.1 s. A note that "no
  agent reports these ranks" counted as a second, unexplained suspect, and blocked sitting out for
  every silent host.
- Once a replica sits out, nobody waits on it, so its verdict's chain had one line. The verdict's
  bundle now carries the evidence that was pinned when it left.
- A replica that sits out is no holder of the state. With two replicas, a harmless pause in one and
  a real fault in the other would force a full restart that waiting would have avoided. So a replica
  sits out only if one more failure could still be met by a partial plan.
