# Wrong answers that fuzzing found

The rules were written from a table of cases and passed a test for each. The first 1,200 drawn
incidents then gave five wrong answers, two of them blaming an innocent host. Each entry is a belief
that turned out false. Most showed up less than once in 500 runs, and all but one needed two faults.

| We believed | The counterexample | Now |
|---|---|---|
| If all waiting ends at a host with no agent, and a regroup does not help, it is that host | A dead path stopped the vote, and a host with a dead agent happened to be a member | The rule is gone. Such a stall is unattributed |
| A rank that ignores a new view for the stall limit is hung | It had waited innocently for 6 s, then paused for 1 s just as the view came | A waiter's age restarts at the first view that it misses |
| A twin that moved on shows that this rank is hung | A job-wide stall ended, and one twin's report arrived 26 ms before this rank's | The twin must itself have held still since |
| A host that hung past the time-out, and then woke, broke the job | So had every other host: it was the storage | Only if it is the only one |
| A rank that is still loading after its deadline is hung | It was waiting for donors that had stalled | It is suspected last |
| A mismatch is software, so a strike is enough | The host stayed in place, and mismatched twice more | It is quarantined |
| A silent host explains whatever waits on it | It had been a victim of an earlier crash before it froze | Only when nothing else is open, and never a lost connection |
| A symptom belongs to the operation in its snapshot | An abort line is printed on leaving a view, and the snapshot shows the next one | Only a rank that has noticed trouble counts, and never an abort |
| Someone always waits on a silent host | The only training replica's whole rack went dark | If no training host is heard, the spares' probes are enough |
| A refill may replace any unreachable host of a parked replica | The host also served a live replica, whose rank then started twice | It stays |
| If a healing replica's hosts all stall alike, restart it and blame nobody | The replica had one host, which hung, and was restarted in place for ever | One host is named. Several are moved to spares |
| Twins that will get no further have shown that they do not share an exception | They were still starting, or waiting for their state | Only a twin that waits on another rank counts |
| A twin that is further on has not raised | Every rank raised, and the twin was caught in its neighbour's crash report, a moment before its own | A host with a fault record is no witness |
| Silence for the stall limit means an outage that long | An outage of 94% of it began just before a heartbeat was due; a flap of 90% ended between two pings | A heartbeat period is taken off, and a last ping goes just before the limit |
| A replica that has not healed by its deadline should be planned again | It was sitting out a hang, inside a 600 s time-out | Not while the rules suspect one of its hosts |

One attempted fix is worth recording. The oracle rejected a link "waits for rank 4" when that silent
rank had in fact done its part. We reworded such links to claim less, and the oracle then rejected
70 runs in 1,000 for links that claimed nothing. Teaching it the new wording would have weakened it
for every silent host, so the chain now leaves out a wait that the evidence does not prove.

The independent audit, on real processes, found the start-up case of the twins above, and two that
virtual time could not, since both lay in the shells: an adopted rank's clean exit read as a kill
([exit-status-across-restarts.md](exit-status-across-restarts.md)), and a coordinator that called
itself repaired before it had its bulk evidence back.
A later batch of 10,000 `everything` runs found a job that stayed stuck with no verdict. The only
donors' rack went dark just after a replica was admitted. That replica no longer counted as healing,
but was still loading, so it neither trained nor waited on anyone. It now counts as unable to wait.
