# The baseline

Commit `efce510` is the first on which the full-size job ran end to end.
(The tree that ran also had six uncommitted files, in the agent, virtual time and the docs.)

`firstfault sim run scenarios/tessellate.toml`, one run: 24,576 ranks packed into 24 processes and
3,104 agents into 24 more, five coordinators, no TLS, on 32 cores that other work kept at a load of
30 to 38.

| | |
|---|---|
| Verdict, h1234 | 0.128 s after the fault |
| Plans | one: replica 77, 16 hosts swapped |
| Survivors' lost time | 2.44 s, of which 1.05 s was the step redone |
| Rejoin | 19.0 s after the plan, with a pause of 0.37 s |
| Events | 2,531,159 acknowledged, none lost |

Most of the other 1.3 s was the packing. A process serves its 128 agents in turn, so ranks took up
the new view between 0.07 and 0.81 s, and the redone step ran slowly on the saturated machine.

It looked finished, and it was not: see [overload-at-full-size.md](overload-at-full-size.md) and
[what-fuzzing-found.md](what-fuzzing-found.md).
