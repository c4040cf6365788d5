# What the deciding process spends

## The problem

One process decides, and a stall of the whole job made it costliest just when it was needed. Heartbeats were stretched with the
job to protect it, which doubled the time to find a dead host at 16,384. The aim was 0.3 core there at the full rate, and to keep
up at 65,536.

## Where the time went

`python -m benchmarks.deciding_cost 16384`: every rank waits for storage for 30 s, and every host counts a storm's lines. Cores of an
idle AMD EPYC machine, in the median of three alternating runs. Before, heartbeats came half as often.

| Work | Before | After | The limit, and how it was counted |
|---|---|---|---|
| Heartbeats taken one by one | 1.05 | 0.15 | 0.01: five changes for each host, at about 4 µs to decode and note one |
| Heartbeats that repeat | 0.01 | 0.09 | 0.02: one table entry out of the cache for each of 32,768 a second. None if fronts kept presence |
| Decoding | 0.09 | 0.02 | Counted above |
| Looks for stopped replicas | 0.20 | 0.05 | None, while nothing changes |
| The rules, and drafting | 0.13 | 0.10 | About 0.02: one examination of 128 reports a second |
| **In a stall**, with the range | **1.47** (1.31 to 1.53) | **0.41** (0.30 to 0.44) | About 0.05 |
| While calm | 0.25 | 0.14 | |
| In a stall at 3,072 hosts | 0.79 | 0.17 | |
| The longest that other work waited | 0.25 s | 0.05 s | |

The benchmark's earlier hosts told of fewer changes, and gave 0.81 on another machine. At 65,536 hosts the process takes 0.45 core
while calm (0.37 to 0.57). Its stall was not measured: the runs were cut off first. By proportion it is over one core while hosts
change, so **both aims are missed**.

## What each change gains

`python -m benchmarks.deciding_without SAVING 16384` takes one away. The same three runs, beside 0.41.

| Change | A stall without it |
|---|---|
| An agent numbers the heartbeats of a host that only goes on holding still, as it does calm ones; and fronts pass repeats on apart, to be taken in bulk and decoded on demand | Either was too slow to finish. Without any change, a busy machine took 3.8 cores at this rate, 2.8 of them for heartbeats, and 0.5 with all |
| Late hosts are grouped by where they stand, and a replica's trouble is worked out only if it may be behind | 0.65 |
| Witnesses are all hosts less the few that are out of touch, and not those found by asking after each | 0.57 |
| Twins' shards are not gathered where all twins stand alike | 0.50 |
| A quick look rests nine times as long, up to 0.1 s | 0.38, so no gain here. It bounds what lingering probes can cost |
| Later: when many hosts change alike, few have their counters read, and fronts pass on only the two highest counts of errors | One run each on a busy machine: changes fell from 0.18 to 0.11 |

Two more came from a profile on a cluster, which this benchmark does not reproduce, so they have only their shares there. Probes
were gathered afresh at each look (9%), and are now indexed as they come. Every report that any host had ever sent was looked
at for each bundle (5%), and spent ones are now dropped.

## Greeting

A restarted coordinator took 45 s to hear 16,384 hosts, and handshakes explained 5. The event loop accepts one connection in each
turn, and a front takes two turns in each 20 ms round. So 4,000 waiting connections, with no TLS, took 38.8 s. A front now stays
awake while any wait, and they take 0.7 s. What is left is the handshakes, and an agent's 2 s between tries. The aim of 10 s with
TLS is not shown. On the cluster, a restarted coordinator's machine had no idle core for 20 to 40 s while its fronts and gateways
shook hands, so it was probably missed there.

## Wrong guesses

- **Fronts must hold whole replicas, and summarise each.** Nothing that counters show is of one replica. It is the same for all
  hosts of one kind, so a sample of each kind does, and hosts keep their fronts.
- **All repeats can go with every run, being cheap.** After a pause they must take the usual way. Each run then cost a whole
  pass, and carried a few changes. They now share one queue.
- **A stall is about heartbeats.** On the cluster they were a fifth. Choosing three witnesses for the spares took as much.
- **The core is all that the process does.** The next run there spent 97% of 70 s on comparing stores with a peer, and 33 s on
  verifying one verdict. This benchmark has one coordinator and no store, and saw neither.

## What stands in the way

With real agents at 16,384 hosts, on a cluster's slower machines, the process still takes 0.5 to 0.9 core through overlapping
faults, and reports wait 1 to 8 s for their acks. Far more hosts report there than in this benchmark.

- A repeat costs 2.7 µs, in seven tables that are out of the cache. Two of them keep the same times, for the roster and for probing.
  If fronts kept presence, and told only of hosts that are overdue, repeats would cost nothing.
- Every record changes every host's slot, and so costs one change for each, of 20 to 45 µs.
- The rules examine the same 128 reports at each look.
- At the full rate, fronts and the network do twice the work. The cluster's coordinator machines were then 15 to 30% idle.
