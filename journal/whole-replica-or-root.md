# Swap the whole replica, or only the root

## The problem

All 16 hosts of a broken replica restart either way. Should all move to spares, or only the one
that broke?

## The measurement

`python -m experiments.policies.compare swap 8`: 48 dead GPUs in virtual time, 16 replicas of two
hosts each, 2 s steps, 15 s to resync.

| | Ideal replica-steps trained | Survivors' lost time, median and worst | Hosts moved |
|---|---|---|---|
| Whole replica | 97.1% | 0.88 s, 1.99 s | 96 |
| Root only | 97.1% | 0.88 s, 1.99 s | 48 |

They tie, and that is a limit of the simulator: an old rank dies at once there. On real hosts, a
process stuck in the driver can take minutes to release its GPU, and only a restart in place waits
for that. A warm spare has also passed its health check, and the root's neighbours have not.

## The choice

The whole replica moves by default, and `policy.swap = "root"` is for a site with few spares. The
planner falls back to the root alone by itself when spares are short.

We first moved the whole replica whenever the spares were enough. With three overlapping faults,
the first two swaps then emptied the pool, and the third replica was parked for a tenth of a second
until the displaced hosts came back: one needless plan. A spare is now kept for each open suspect.
