# Prepared successors and planned moves

`evict` used to end a replica's ranks and then start their replacements, so maintenance cost as much as a fault. And a silent host's replacement began to start only after the wait for that host was over. Both now start the replacement first. [Recovery](../docs/recovery.md#prepared-successors) has the rules.

## A ticket in place of a generation

A prepared process is started with minus the number of records up to its `Prepare`. That is below every generation, so each existing fence refuses it, with no new rule. No two preparations share one. Its ranks find each other in a view of their own, which `View.as_prepared` derives.

The fuzzer found the other side of this. A fence lets a *higher* generation pass, so a prepared process accepted a zombie of its own replica. It now hears only its own ticket there.

## The switch is an ordinary plan

It takes effect at once, like any plan that fences. Only its moment is chosen: just after the replica has begun a step. A badly timed switch costs time, and nothing else. We rejected three other ways:

- *Leave, plan, admit* needs two regroups, and loses two replica-steps.
- *A view that takes effect at a boundary* has two live generations of one replica until then. That weakens the fence, and the coordinator could not tell whose fault a stall is.
- *Holding the survivors at the boundary* puts the coordinator on the step's path.

No switch is made while another replica is joining, since the regroup would undo its copy.

## Warming up

A successor cannot warm up on its own stream, whose place is not final, and whose iterator may work only once. It uses the items that a twin would lend to a witness. A bare loader can be loaded only in `track`, so such a script waits there for the plan, and warms up afterwards.

## Operations

An action that takes time is one record that says what is wanted. No record says that it is done. The fold tests the state after each record, so a new proposer has nothing to take over. `recovery/operations.py` says how to add a kind.

## Measured

| Case | Replica-steps lost | |
|---|---|---|
| Real PyTorch on CPUs, a stream, 0.1 s steps | 1, the witness | Weights equal a plain replay, bit for bit |
| The same with a bare loader | 7, in one run on a loaded machine | Likewise |
| Virtual time, 10 s steps, 30 s to start: an eviction | 0 | The others wait 0.15 s. The simulator does not count the witness |
| The same job: a dead host, with 3 spares and with 4 | 9 and 6 | Two of 3 spares are more than half, so nothing is prepared |

## Left

- A successor needs a spare for every host of its replica, since a host has room for one process of each rank.
- A successor holds the model from its start, so the copy at the switch is of the whole state. Nothing here has run on GPUs, where that copy sets the cost.
- The original's ranks are ended as after a fault, so those of a sharded replica may print that a peer has gone.
