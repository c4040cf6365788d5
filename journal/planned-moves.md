# Planned moves: giving up a seat before leaving

## The problem

An eviction was an ordinary plan. Its replica was cut out in the middle of a step, so even with a standby that step lacked a batch, and an eviction of many hosts took all their replicas out together. Nothing is broken in an eviction, so nothing needs to be lost.

## Options

Only the last was built. The others were weighed by reasoning.

| Option | Against |
|---|---|
| Start the replica's successor on spares first, and switch at a boundary | It needs no standby, but a second copy of the replica, two generations of one rank at once, and spares for the whole replica. An earlier branch built it, and most of its size was that |
| A regroup that takes effect at the next boundary | A second kind of regroup in the step driver, which must stay right when a fault's regroup overtakes it |
| Let the coordinator name the step at which to leave | It does not know the step in time, so it would have to name a distant one |
| **Take the replica's seat away, and then cut it out** | It needs a standby |

A standby already is a replica that can be cut out for nothing. So a move makes the leaver the standby. A `Leave` record puts it in the view's `leaving`, which rides on the step's sum, so every rank deals the next step's seats alike although they hear of the view at different times. Once a heartbeat says that the replica has no seat, an ordinary plan follows. The driver gained no state, and the coordinator keeps none outside the ledger, so another goes on after a crash.

Any fault's regroup clears `leaving`. The standby then serves the fault, and the move begins again afterwards.

## Measured

| | |
|---|---|
| Two moves on real processes (`scenarios/maintenance.toml`), one run | No batch dropped. The other replicas lost 0.10 s in all. Each plan came about 1.1 s after its turn began |
| Virtual time, steps of 0.5 s, 12 phases and sizes of step | No step short. The longest took 0.63 s |
| The same with the wait for the seat removed | The checker reports a short step |

## Wrong guesses

- That a move's patience could begin anew at every plan. Under a steady run of faults the standby is never free, so the eviction waited for ever. It now counts from the last host that moved.
- That every eviction can wait for its turn. One of a host whose pod has gone cannot, so a request can say `now`.
