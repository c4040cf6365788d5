"""Decides what to record next, from heartbeats and urgent evidence. It is pure.

In reading order: `roster` (who is heard) and `docket` (the evidence that could still matter) feed
`core`, which runs the rules. `inquiry` asks for what is missing, and `stall_clock` says
for how long. `incidents`, `upkeep` and
`requests` draft the next record, and `orders` tells the agents once it is chosen. `stopwatch` and
`live` are for operators.
"""
