# Evidence to a majority, or through etcd as one log

## The problem

Agents write each batch to every coordinator and count a majority of acknowledgements. One
replicated log would be less code. The aim was twice etcd's throughput, and a quarter of its pause
when a member dies.

## Method

`python -m experiments.etcd.compare_evidence` sends the same sealed batches from the same driver to
five coordinators (four gateways each, TLS, the agent's own outbox) and to five etcd 3.4.23 members
(no TLS, one put a batch). Each host has connections of its own. Everything shared one 32-core AMD
EPYC machine and one virtual disk **with much other work**, so the load average is given. The driver
counts acknowledgements and does not read back; `firstfault bench ingest` does that for our side.

## Throughput

3,072 hosts in 12 driver processes send 4,954,676 events in 166,913 batches, flat out.

One run each.

| Unacknowledged batches a host | Our bulk commit | Load average before | | Events/s | CPU in servers | CPU in drivers |
|---|---|---|---|---|---|---|
| 1 | 20 ms | 34 | Majority writes | 976,000 | 68 s | 54 s |
| | | | etcd | 637,000 | 103 s | 74 s |
| 1 | up to 300 ms | 6 | Majority writes | 223,000 | 91 s | 91 s |
| | | | etcd | 649,000 | 105 s | 78 s |
| 8, as an agent allows | up to 300 ms | 5 | Majority writes | 1,107,000 | 49 s | 42 s |
| | | | etcd | 621,000 | 112 s | 99 s |

**Twice etcd's throughput was not reached.** With the agent's window it is 1.8 times, on 44% of
etcd's CPU. Both sides pay for each batch, and these are small (30 events), so Python against Go
takes back much of what having no leader saves.

**Wrong guess.** We first saw 222,000 events a second at a load average of 82, and blamed the
neighbours. A quiet machine gave the same figure. The driver waited on one batch a host, so once
the bulk commit was [stretched under load](ingest.md) it timed that wait: 3,072 batches every 0.4 s.
The window is the driver's semaphore in `_drive`.

## The pause when a member dies

256 hosts send 40,000 events a second for 4 s. After 1.5 s, etcd's leader or our first coordinator
is killed. A put with no answer in 0.1 s goes to another member, with the wait doubling up to 0.8 s.
Figures are the median and the worst of five runs.

| | No acknowledgement at all for | Slowest batch | Load average |
|---|---|---|---|
| Majority writes | 22 / 23 ms | 67 / 79 ms | about 35 |
| etcd | 4,185 / 6,028 ms | 4,794 / 6,653 ms | 27 to 35 |
| etcd, 100 ms election time-out | 107 / 122 ms | 243 / 537 ms | falling from 82 to 21 |

The gap in acknowledgements is under a quarter of etcd's, tuned or not. A single earlier run of
default etcd, at a load average of 15, paused for 1.0 s, so much of the 4 s is probably resends on a
busy machine. The first driver resent with no doubling and never withdrew a put: that run did not
finish in 100 s and wrote 5 GB. That was the driver's fault, and is not counted.

## The choice

Majority writes. They have no leader to lose, and they survive an old disk, which etcd
[does not](ledger-or-etcd.md). One log would also put a fatal record in the same queue as the storm.
Throughput alone would not have decided it.
