# Pulled position reports, or pushed ones

## The problem

Every host pushed its first symptoms, and each stall that it saw. So one fault cost the deciding
process, the bundle and the ledger work in proportion to the job. At 131,072 ranks that overloaded
the coordinators, and a hang was named after 89 s or never.

## Both, on the same traffic

`experiments/pushed_reports/measure.py` runs one coordinator in virtual time until the first verdict.
The work is its CPU time on urgent batches and ticks, on a busy machine. Each is one run.

| Case | Hosts | Urgent batches: pulled, pushed | Bundle, kB | Work, s | Verdict after, s |
|---|---|---|---|---|---|
| A hang; its replica sits out | 512 | 247, 2,204 | 12, 12 | 0.7, 1.6 | 50.9, 50.9 |
| A hang in an unchanged script | 512 | 250, 635 | 56, 218 | 1.6, 2.6 | 50.0, 50.0 |
| The same | 1,024 | 250, 1,148 | 58, 439 | 3.0, 4.1 | 50.0, 50.0 |
| A dead host, unchanged | 512 | 148, 623 | 56, 218 | 0.8, 1.6 | 50.5, 50.5 |
| A dead path, unchanged | 512 | 342, 728 | 58, 218 | 1.0, 2.3 | 50.6, 50.6 |
| A mismatch, unchanged | 512 | 19, 31 | 9, 9 | 0.1, 0.1 | 3.6, 3.3 |
| A storage stall, which begins 7 s after its fault | 512 | 603, 1,115 | 82, 159 | 4.3, 6.3 | 57.0, 57.0 |
| The same | 1,024 | 602, 2,138 | 89, 350 | 5.8, 8.4 | 57.0, 57.0 |

Pulled reports and bundles stay the same size as the job doubles. The work does not: the rules still
walk each member of a group that somebody waits in, and late heartbeats are still read one by one.
Pulling costs a round trip and up to a heartbeat, which shows only where a verdict needs no stall
limit. So jobs of up to 128 hosts push, and larger ones pull.

## The design

The first idea was to follow the wait from a few waiters to its end. It fails at the first collective
across replicas: any of its 1,023 other members may be the one that is missing, and the vote has every
rank. But each host knows whether waiting can end on it. So heartbeats carry that one flag, and the
coordinator asks the ends, the first waiters, and the rest only if those lead nowhere.

We expected to need a way to mark a report as out of date. It is not needed, if a host that has told of
a stall pushes every change until the stall is over. Then the only old report is one in which nothing
was stalled, and the rules already read that as "not known to hold still". No rule changed.

The storm's batches had the same shape of problem: one or two a second from every host, each with an
ack, filled the coordinators' network. Each host now sends on its turn, so there are 4,000 a second at
any size up to 16,000 hosts. On the first real run, bursts of 120,000 packets a second remained. A
change of epoch sealed a batch at once, and a step's metrics fall between the storm's lines of the
epoch before. Batches are now split by epoch when their turn comes.

## How it was checked

The fuzzer's jobs are small, so they push. We set the limits so that every job pulled, from a sample of
three hosts, and took every calm heartbeat the short way. In 1,180 runs of four modes with the final
sampling, no run failed. An earlier 500 with pulling alone had four failures, all of which also failed
when pushed. `tests/coordinator/test_pulled_reports.py` does the same for a few faults.

## What it costs

- A chain counts only the waiters that were asked, and a crowd's verdict says how many were not.
- Five coordinators hear hosts in different orders, so together they asked about 700, not 256.
- A fault that only elimination can find, such as a dead path between twins, still needs every host's
  report. They come 2,048 at a time. That has not been run at 131,072 ranks.
- Bulk lines reach the store up to 4 s later, and a host that loses power takes those with it. Its
  first hardware, software and link lines are still urgent.
