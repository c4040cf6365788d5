# A waiter's old report beside its peer's new one

## The problem

In a run of 131,072 ranks on machines, one rank waited 60 s for a file, and its pipeline with it. Ten seconds after the pipeline had gone on, a verdict named a sound host: "never finished pp recv #39, which its peers completed". That host was diagnosed three times.

| Report | Made at | Says |
|---|---|---|
| The waiter's | 219.6 s | In the receive for 54.1 s |
| Its peer's | 229.2 s | Has finished it, after a pause of 59.0 s that ended 4.6 s ago |

Each was true, and each was its host's latest as far as the coordinator had read. It was 3 to 8 s behind, and not equally for all hosts. The rule had assumed that a peer which has held still for a settle time has given the waiter time to report. That holds only while every host is read within that time.

Proofs from a root's own stillness do not have this hole: they take off any pause that a control made at the same point. It is in the three that set one host's wait against another's progress: an operation that peers finished, a cycle of waits, and a spare port that is blamed for such a wait.

## Options

| Option | Outcome |
|---|---|
| Count the stall only from the peer's finishing | Right, but a GPU that dies as it waits would be named up to 50 s later than today |
| Trust no report while the coordinator is behind | It would name nobody in the jobs that need it most |
| A challenge that the waiter's report must echo | Exact, but it needs new fields in three formats, and one more round trip through the same backlog |
| Line reports up by their view's age | An agent's restart resets that, and would put its verdict off for good |
| The wait must outlast the peers' pauses by the waiter's settling time | Chosen. It compares no clocks, and the verifier checks it. But a declared section or a start-up is not recorded as a pause |
| The report must be later than the peers' last move, by hybrid clocks | Chosen too, for those. It can only put a proof off. Probes carry the clock, so a waiter whose own is slow is not kept waiting |

By the figures above, either alone refuses that bundle. What is left needs all of: a declared section or a start-up, a backlog, and some host's clock that is ahead by more than the backlog.

## The same again, within one report

The next run named a sound host once more. Our fix had left out peers on the waiter's own host, since one report is of one moment. But that moment fell between the first rank's finishing and the other seven's, 58.75 s into their wait, and the first rank's move is what causes the report. The rule should have waited for that rank to settle, but exempted one that is `ready`, as the peer in the first run was too. We had seen that exemption and left it. A ready rank must now have rested for the settle time, and a host's own ranks' pauses count. The simulator's checker missed it, since that host was also the storage fault's target.

`blame` now lets a wait for storage answer for a `stuck` finding only if that names the waiting rank, and the wait had not ended two settle times earlier. A bound on time alone would have passed this verdict, which came 2 s after the end. With the bug planted again, a wait in a step's last pass gives the same false verdict in virtual time, if the host's other ranks get their messages 1.5 s late. The old checker passes that run, and the new one fails it.

## The test

Our harness for late coordinators delays half the hosts alike, and ten placements of the fault under it did not show the bug. Delaying everything from the one waiter does, in one of four placements (`tests/virtual/test_old_reports.py`).
