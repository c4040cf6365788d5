# An error on every rank

A bug in a script ends every rank at once. [The first mend](bugs/verdicts/an-error-on-every-rank-stopped-the-coordinator.md) made that linear,
and left the full plan at 19 s for 8,192 hosts. The aim was a verdict in 3 s and the plan in 5 s, at 16,384 hosts.

## The design

- **One record a host.** An agent of a large job gathers its ranks' like deaths (`agent/core/deaths.py`).
- **A bundle counts a crowd.** It holds the first 64 hosts' records, and a tally of the rest (`coordinator/decider/crowds.py`).
- **No sit-out while a crowd dies.** Each next death would void the regroup.
- **A dead host's heartbeats pass as repeats.**
