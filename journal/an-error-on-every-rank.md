# An error on every rank

A bug in a script ends every rank at once. [The first mend](bugs/verdicts/an-error-on-every-rank-stopped-the-coordinator.md) made that linear.
At 16,384 hosts the full plan still took 44 s, and on real machines it had not come after 160 s. The aim was a verdict in 3 s and the plan in 5 s.

## The limit

A verdict needs three hosts' records. The plan needs a death in each replica, which is about 40% of the hosts if they die in random order and a replica has 16.
The deciding process spends about 60 µs on a record, or on a heartbeat that has news. At 16,384 hosts, that is 0.4 s for the plan and 3 s to read all.

## The design

| Change | Where | Plan without it, s |
|---|---|---|
| All of them | | 2.4, 3.7, 3.9 |
| A host's like deaths share a record, its dead heartbeats pass as repeats, and it sends no report as it restarts | `agent/core/deaths.py`, `pulse.py`, `reporter.py` | 6.4, 6.6, 6.8. Hosts held it by 8 to 11 s, and acknowledgements took up to 16 s |
| A bundle holds the first 64 hosts' records, and counts the rest | `coordinator/decider/crowds.py` | 3.4, 4.6, 4.8 |
| No sit-out while a crowd of deaths still spreads | `recovery/sit_out/heard.py` | 3.9, 4.6, 5.2, with 17 to 19 sit-outs in place of one |

These are three runs each, in turns, of `python -m benchmarks.whole_job --hosts 16384`. One real coordinator and all stand-in hosts shared five cores,
on a machine with twice as many busy processes as cores. When it was quieter, the plan took 2.1 s. Verdicts took 0.4 to 0.8 s.

Smaller changes were not timed apart. After a full restart, every look went through all hosts for those that had left the job, until the next plan.
A look for a failed life went through every host of every dead replica. A front now gives each kind of fault its turn.

Single runs on the same five cores, in seconds from the first death:

| Event | Hosts | Verdict | Plan | Before |
|---|---|---|---|---|
| Every rank raises | 3,072 | 0.3 | 0.3 to 0.6 | 0.4.0: 6.9 and 36 |
| The same, with three coordinators | 3,072 | 0.4 | 1.1 | |
| Every rank raises | 16,384 | 0.8 | 2.1 | The first mend: 0.6 and 44 |
| Over 5 s, and each host's over 1 s | 16,384 | 0.5 | 2.9 | |
| Each host in words of its own | 16,384 | 0.7 | 2.6 | |
| Every rank is killed | 16,384 | 0.5 | 1.5 | |
| Every rank dies of a CUDA error | 16,384 | 3.1 | 3.1 | |
| All raise, and one host has a fatal record | 16,384 | 1.2, which names it | 2.8 | |
| All raise, and one host runs out of memory | 16,384 | 0.5, and it is named with the plan | 2.9 to 3.6 | [Never named](bugs/verdicts/an-unlike-death-among-shared-errors.md) |
| A third of the replicas raise | 16,384 | 0.3 | 13 | |

A bundle is 50 to 90 kB at 16,384 hosts, or 200 kB if all words differ. The job's list of hosts is the only large part that grows.

## On real machines

One run at each size, with TLS, a storm, standbys and five coordinators. At 24,576 ranks the verdict took 0.15 s and the plan 3.6 s.
At 131,072 they took 1.2 s and **17 s**, which misses the aim.

In both, one or two replicas outlived the rest, probably standbys, and the plan came only after all others had been made to sit out. At 131,072 ranks
that sit-out came after 11.7 s, behind six urgent batches from each host. An agent's core shows where two of those come from: a dead host reported
again after each sit-out. It now does so only if asked. The [next run](where-the-time-goes-at-the-limits.md#the-five-scenarios-again) had its plan in 4.8 s, but no replica outlived the rest in it, so it does not show what that change gains.

`--event raise-late --exits 0.4` has such a survivor. At 16,384 hosts its plan takes 6.8 to 9.6 s, on eight cores shared with other work.

## What went wrong on the way

- **One record a host was not enough.** With less to read, the deciding process got to 17 sit-outs in a row,
  each with orders for every host and a full look, and the plan took 11 s. That is why sit-outs wait for the crowd.
- **A snapshot makes its host a followed one,** which reports each change. Each later exit would have been a report in place of a record.
  So reports are left to the record that waits.
- **Reading only faults looked like a pause.** After 1.25 s without a heartbeat, the deciding process took itself to have been deaf, and drafted nothing
  for 3 s more. The host that ran out of memory was named after 6 to 9 s in four runs of six. Each run of faults now carries a heartbeat.

## Not taken

- **Half of each run for heartbeats,** and a sit-out that does not wait for all to be read: [the patch](../experiments/heartbeats_among_deaths/share.patch).
  In turns with the chosen design, a late survivor's plan took 6.7, 6.9 and 8.1 s against 6.8, 8.1 and 9.6. But it brought up to four sit-outs, and
  a host that ran out of memory was named after 6.3 and 8.9 s against 3.1 and 5.7. The machine was busy.
- **Summaries from the fronts.** They would save up to 1 s of reading at 16,384 hosts. But only the deciding process knows which generations are live,
  and it needs each host's latest snapshot if a plan leaves that host running.
- **Recording ranks that have raised before they exit.** It would always give one record. But a restart waits for a rank that is still exiting, since it
  may be saving, so each exit would need a report instead.
- **Later deaths in the bulk lane.** One urgent record a host, always, but the count of dead ranks would be an eighth of the truth.

## What it costs

- In a job of over 128 hosts, a death's record waits up to 30 ms, or 200 ms if other ranks there have raised. Its heartbeat, and so a sit-out, does not.
  An agent that dies in that time leaves the death to its successor, which may lack the kernel's record of why.
- Later like deaths on that host wait for up to 5 s, so a verdict may list only the first ranks. Its first error line waits for up to 1 s.
- Ranks that die alike on over 64 hosts name nobody, even if they were killed and most twins live. Each of those hosts used to be named.
- With 64 hosts dead, a sit-out waits until 0.25 s has taken no other replica.

## What stands in the way

- If some replicas live, the plan waits a step and a settle time for them to meet the same error. They train meanwhile. That is the 13 s above.
- A replica that meets the error only once the others sit out makes two rounds of it. The first needs every host's records and heartbeats to be read,
  and the second needs orders to reach every host. Restarting without it would throw away the only copy of the state.
- A CUDA error waits 1 s for a fatal record that might explain it, and that counts only once all deaths have been read.
- A replica that holds a later step than the checkpoint is asked to save before a full restart, which waits for that.
