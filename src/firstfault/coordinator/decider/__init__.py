"""Decides what to record next, from heartbeats and urgent evidence. It is pure.

`docket` (the evidence that could still matter) and `service` (whose agent alone is silent) feed
`core`, which runs the rules of `firstfault.attribution` and has `firstfault.recovery` draft the
next record. `inquiry` asks for what is missing. `orders` tells the agents once a record is chosen.
`stopwatch` and `live` are for operators.
"""
