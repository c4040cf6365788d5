"""Decides what to record next, from heartbeats and urgent evidence. It is pure.

In reading order: `roster` (who is heard), `motion` (whether the job moves), `service` (whose agent
alone is silent) and `docket` (the evidence that could still matter) feed `core`, which runs the
rules. `inquiry` asks for what is missing, and `stall_clock` says for how long. `incidents`,
`upkeep`, `returns` and `requests` draft the next record; `holds` says when a verdict's plan is due.
`orders` tells the agents once a record is chosen. `stopwatch` and `live` are for operators.
"""
