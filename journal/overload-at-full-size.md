# A coordinator that falls behind must be asked for less

## The problem

Everything passed in virtual time at 24,576 ranks, where a coordinator's work takes no time. It
passed packed on one machine without TLS. Then it ran as 24,576 processes on 45 machines, and the
deciding processes went to 100% of a core and stayed there. Three different loops did it, each
found only after the one before was fixed. The job itself trained on through all of them.

| Run | What we saw | The loop |
|---|---|---|
| 1 | No quorum, "a write has taken 23 s", 1.3 GB resident. Only 2,000 urgent events stored | Every unacknowledged report was resent every 0.25 to 2 s, up to 32 a host. Reading the repeats starved the acks that would have stopped them |
| 2 | No decision for 90 s. The rules took 58% of the process, 17% in comparing relayed events | While the rules ran, heartbeats went unread. Hosts looked silent, so they were probed, and the relayed answers made the rules slower |
| 3 | The first step took 80 s. 18,707 probe reports and 26,408 stall reports, each in ten seconds | At the start, five coordinators still busy with TLS handshakes each probed a different few hundred hosts. In a stall, each host reported eight times, as its ranks crossed thresholds one by one |

## What we changed

| Change | Why it is safe |
|---|---|
| Only the oldest batch, and any fault, is resent on a timer | The rest follow as soon as that one is acknowledged |
| A bulk batch stays open while an earlier one is unacknowledged, for up to 1 s | Bulk decides nothing |
| The rules rest three times as long as they last took | A new fault record, or news of the one suspect, cuts the rest short |
| With over 32 hosts unheard, only those that a majority has missed are probed, 128 at a time | Fewer are probed at once, as before |
| A host that only waits takes a turn within 0.5 ms times the number of hosts | At most half the settle time, so a stale report is still exposed before it can mislead. A host where waiting can end reports at once |
| A symptom from a rank that noticed nothing is bulk | The rules would not have used it |
| A report that a heartbeat shows to be superseded is stored, but not decoded | Only a host's latest counts |

With the first change alone, one fault ran through: its commit took 0.75 s, behind 3,072 first
symptoms. [docs/performance.md](../docs/performance.md) has the figures with all of them.

## Wrong guesses

- We first put run 2's loop down to a quadratic search for witnesses. That was real and was fixed,
  but the loop came back, because any cost that grows with lateness will do.
- The rules' rest was at first a formula in the number of reports, to keep the core free of clocks.
  It was wrong by a factor of three on a slower machine. The shell now measures the time and passes
  it in.
- A second, faster decider was the obvious next step, and was not needed. The steady load is about
  30% of a core; every overload was of our own making.

## What was left

TLS handshakes in the deciding process, which [fronts](fronts.md) took over.

## The same loop, a third time

Dropping a replica from heartbeats alone passed every virtual run, where a coordinator's work takes no time. On
45 machines all five deciding processes sat at 100% of a core for the first two minutes, and again later.

The urgent store showed why: up to 24,000 `probe` reports in ten seconds, of 2 kB each, with no fault anywhere.
A coordinator that was 0.75 s behind took 256 hosts for overdue, and asked three others to probe each. Every first
result, and every probe that lapsed, made an urgent report. Reading those kept it behind. The job trained on, and
the verdicts were right, but the hang's came after 113 s.

| Change | Why |
|---|---|
| A probe for sitting out makes no report unless it fails | Its result already rides in the prober's heartbeat |
| A coordinator waits longer for heartbeats while many overdue hosts turn out to be there | It covers every cause of lateness. Timing by when a front read the message would have missed a full tunnel |
| Stores skip the streams that they plainly hold before comparing inventories | It was 8% of the deciding process |

They went in together, since one run costs 55 core-hours. With them there were under 250 probe reports in any ten
seconds, the deciding process took a third to two thirds of a core, and the hang was named in 51 s.

That second run showed two more things. A look for stopped replicas gathered all 191 twins of 128 shards, which was
15% of the process; it now takes 48. And an incident that had cost 2 s was shown as 28 s. The usual step had been
learned from heartbeats' arrival times while a backlog was draining, so 10.3 s steps read as 6. Hosts now say how long
a step took on their own clocks.

## What is left of the lost time

| Run | Dead GPU | Dead host | Hang | Whole run | Usual step |
|---|---|---|---|---|---|
| The second run above, 45 machines; two coordinators' disks read back | 2.08 | 1.26 | 0.64 | 4.25 | 10.26 |
| `4641e9d`, 45 machines | 1.12 | 0.61 | 0.60 | 2.69 | 10.23 |
| `51ba6ab`, 83 machines | 0.63 | 0.28 | 0.97 | 2.76 | 10.18 |

Times are in seconds. Between the first two, a rejoin stopped growing each order, fewer twins were gathered, and
much else changed, so no one change can claim the gain.

We guessed that the rest was the simulator's: 630 rank processes share eight cores with the storm that they
emit. So the third run spread the same load over twice the machines. That halved the dead GPU's figure, which is
still over the 0.5 s that we wanted. But the total did not fall, so the guess is at most half right. No step of that
run was more than 0.45 s over the usual one, and the slowest was the first, before any fault. Steps between the
hang and its rejoin were up to 0.2 s slow each. With one run of each, we cannot tell what of that is ours.

The report made the opposite error to its earlier one: it showed all three incidents as costing nothing. We take
it that the usual step, learned from steps that were themselves 0.1 to 0.2 s slow, hid losses of that size.

## The same loop at 131,072 ranks

Each earlier fix removed one loop, and the next size found another. So this time we looked for what
makes any loop possible, and found three things.

| What made it possible | Now |
|---|---|
| Silence was timed on the wall clock, while heartbeats sat in a queue | Each front says how far it has read, and silence is counted only up to there |
| That queue could hold 20 s of stale heartbeats, and then dropped whole runs | A front keeps one heartbeat for each host. A deciding process that is behind hears each host less often |
| Hosts chose when to report | [Coordinators ask](pulled-or-pushed-reports.md), and count the answers that are on their way |

With only the first and the last, the three faults passed on 36 machines at the first try. Then we
stalled the whole job on storage. Every heartbeat then tells of eight late ranks, and the deciding
processes were at 100%, as we expected. Nobody was taken for silent, and the verdict was drafted after
50.6 s. But it was chosen 10 s later, once the stall had ended, and might never have been.

We had thought of overload as delaying evidence. It also delays the ledger. One turn of the event loop
took up to a second: half in reading heartbeats, and half in one look for replicas to drop. A record
needs six such turns in a row across machines, and a proposer that is quiet for 80 ms is outbid.

| Change | Why |
|---|---|
| Heartbeats are taken in 2 ms slices | The peers' sockets are read between them |
| After a long tick, no other starts while the ledger is deciding | No other record could be proposed meanwhile |
| A look at a crowd of late hosts gets a third of the time, by measurement | Its rest was a formula again, and again wrong on a slower machine |

They went in together. The same stall then had its verdict 51.5 s after the ranks stopped, with the
deciding processes still at 100%: 32% in looks, 36% in heartbeats and 21% in decoding them.

That first stall's run also killed two coordinators with a GPU. The plan was proposed 0.7 s after the
record, and took 0.6 s to commit. The harness said 6.4 s, because its own directing process was busy
for five; the ranks had regrouped long before. That case was not run again.

Rehearsing the stall in virtual time showed a wrong answer that had nothing to do with load. Agents
notice the end of a shared stall up to a heartbeat apart, so the last of them got a second verdict.

## A million ranks

With 124,992 light drivers on one overloaded machine, the first fault's plan came in a second. But fatal
records after it waited 13 s for their acks. A plan makes every host's next heartbeat news, and a front's
backlog was first in, first out, so "never further behind than one pass" was still a long way. A fault's
own record now goes ahead of the backlog. That was tested on one front, and the run was not repeated.

The harness's five seconds above were its director's. For each host's cue it walked every fault, and every
host that a fault had struck.
