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

## The second round: a crowd's changes

With real agents the process still took 0.5 to 0.9 core. Reading the code for what a benchmark that never falls behind would miss found two things.

- **A loop.** Heartbeats that had waited in the queue showed the slot from before the latest record. Each then took the usual way, and its
  host was sent its orders again, by four writes to the fronts. So a record made a coordinator that was behind further behind. Whether
  orders are owed now goes by how far it has read, and a crowd gets one message.
- **Status.** In a stall each one walked every stalled host, for 50 to 90 ms, and the API passes on ten a second. The benchmark now asks as often.

Then the design. A record, a checkpoint or a late step changes every heartbeat in the same way. So a front splits each into what is its
host's own and its *kind*, and passes on by kind all whose own part is as before. The deciding process takes one of each kind in
full. For the rest it stamps a column of times, keeps the bytes, and moves late hosts between groups.

| Option | Result |
|---|---|
| Fronts hold whole replicas, and sum each up | Not built. Swaps would move connections, and fronts would need the ledger's state. What is summed up is of a kind, and not of a replica |
| Fronts keep presence, and tell only of the overdue | Not built. Any rule may want any host's latest counters, so the bytes must come anyway. With the times in one array, a calm repeat costs 0.9 µs, from 1.5 |
| Fronts sort by kind | Kept. In a small job of real agents through a hang, 80% of heartbeats were repeats, 11% changes of kind, and the rest mostly a few witnesses' |

Cores at 16,384 hosts, in three alternating runs on an idle machine:

| | `49d16993` | `94dc63f0` |
|---|---|---|
| A stall | 0.81 (0.81 to 0.84) | 0.15 (0.13 to 0.16) |
| Of that, `status` | 0.57 | 0.014 |
| Changes | 0.076 | 0.011 |
| Looks | 0.034 | 0.003 |
| Repeats | 0.054 | 0.047 |
| The rules | 0.064 | 0.058 |
| While calm | 0.14 | 0.07 (0.07 to 0.08) |

At 65,536 hosts it now takes 0.31 core while calm, 0.41 for a dead host, 0.46 for a hang and 0.63 in the stall, in one run. The dead host is named after
4.0 s and the hang after 10.0, as at 16,384. That benchmark has no queue and no sockets.

Each saving alone, by `deciding_without`, in single runs on a busy machine where the stall took 0.16 with all:

| Without | A stall |
|---|---|
| Changes passed on by kind | 0.29 |
| Leaving out of the looks a group that most replicas stand in | 0.20 |
| Keeping the list of stalled hosts between two of `status` | 0.18 |

Twins' lulls are now gathered once for a host's eight shards, and witnesses, the pool and the holders once for each record. Those were not timed alone.

**On machines**, at 131,072 ranks and with only the fronts' part, deciders were level in the calm and 1 to 4 s behind in faults, 8 at worst. That run
showed one more loop. Two seconds into a wait, 2,048 hosts were asked to report. Their answers put the deciders behind just as a dead host was being
found, and made bundles of up to 2.9 MB. No verdict that needs them comes before 50 s, so that ask now waits 2 s for each 2,048 hosts.

**That did not end it.** In the next run, with all of this and a fault every three steps, deciders were still typically 2 to 8 s behind, and 23 at worst. Dead hosts
were named after 5 to 10 s, and hangs after 13 to 20. Of its samples, 17% were heartbeats and reports taken one by one, 13% each the rules, the looks and the disk's
threads, and 11% each repeats and decoding. The same repeats cost two to three times what they do here. No one part is left to remove, so that machine needs
more cores or less on it. In that run a dead rack also got two verdicts, and notes paired dead hosts with sound neighbours. Neither was traced.

**Wrong guesses.** We took heartbeats for the cost in a stall, and an operator's `status` was twice all the rest. And the first version made looks
dearer, at 0.10 for 0.05, since they then decoded the heartbeats that hearing had spared.

## Greeting, with TLS

A handshake took 4.3 ms at each end, and we had assumed 1. Most was the key exchange: these machines' OpenSSL is configured to prefer P-384.
With X25519 it takes 1.3 ms, and with P-256 1.6. We did not pin a group. That would override a site's policy, and shut out the hybrid groups
that newer releases of OpenSSL prefer. So 16,384 hosts cost the fronts 70 core-seconds here, and the gateways as much.
With four fronts and cores to spare, `benchmarks/greeting.py` heard them all after 23 s (19 to 25, three runs), so **the aim of 10 s is missed**. The deciding process took half a core meanwhile.

On machines, one restarted coordinator had heard nobody after 95 s. Its kernel answered in over 3 s, so each of 33,000 links gave up and tried afresh, which
kept it so. A link's time-out now doubles, up to what makes 1,500 tries a second of them all.

## A million ranks, on paper

That is 131,072 hosts. Heartbeats are stretched past 65,536, so 131,072 come a second. The figures are ours at 16,384 hosts, in proportion, in the order in which each would hurt.

| What | At a million ranks | What it would take |
|---|---|---|
| Greeting | 262,144 handshakes are 340 to 1,100 core-seconds, so one to three minutes on eight cores. The port's backlog of 4,096 overflows throughout | Relays, one for each rack or pod, so that a coordinator has a thousand connections |
| The fronts | 50 µs a heartbeat on the cluster's machines is 7 cores, and one machine's TCP for a quarter of a million connections | The same |
| Orders | Every record goes to every host from each coordinator: about 3 core-seconds, on a sit-out's path | The same, as a tree |
| The rules | Each look makes lists of all ranks, and of each suspect's 8,192 twins: 0.1 to 0.3 s, so a verdict comes up to a second later | Positions in a sparse table |
| Timing hosts | 35 µs each is 4.6 s a round. Rounds are 24 s apart, so a slow host is named that much later | Columns, summed by the fronts |
| Bundles | Each names every host, and holds up to 2,048 reports | The job by reference |
| Repeats | 0.17 core | Nothing |

So the deciding process is no longer first. The connections are. Before any of these, a fault every 90 s with 100 s to recover means that some replica is always out.
