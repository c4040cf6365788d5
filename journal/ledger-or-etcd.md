# The built-in ledger, or etcd

## The problem

New consensus code is the likeliest place to break a promise, and many sites already run etcd. So
both were put behind one interface (propose, read, follow) and one conformance suite, on real
processes, in [experiments/etcd](../experiments/etcd).

## Method

Debian's etcd 3.4.23 through aetcd 1.0.0; a slot is a key that a transaction creates only if it is
absent. Five members on loopback with no TLS, on one 32-core AMD EPYC machine with one virtual disk
and a load average of 10 to 25 from other work. The client asks etcd's leader or our first proposer,
then one more member every 80 ms, as coordinators do. That rounds pauses up to steps of 80 ms.

| | Built-in | etcd | etcd, 100 ms election time-out |
|---|---|---|---|
| Commit 1 KiB, median / p99 of 1,000 | 2.7 / 3.8 ms | 2.9 / 6.0 ms | |
| Commit 1 MiB, median / p99 of 300 | 16 / 22 ms | 13 / 32 ms | |
| Leader killed, median / worst of 10 | 85 / 106 ms | 1,212 / 2,006 ms | 164 / 165 ms |
| Leader frozen, median / worst of 10 | 105 / 106 ms | 1,131 / 1,461 ms | 164 / 165 ms |

For the old disk, two of three members commit a value, both are killed, and one returns with a
copy of its disk from just before. A second value is then proposed for the same slot.

| Ten trials each | Built-in | etcd |
|---|---|---|
| The other holder stays down | waited 10 times | **took the second value 10 times** |
| All three start together | kept the first 10 times | **took the second value 6 times** |

## Can etcd be made safe?

A second value in a slot is a second plan for an epoch. Three ways round it were considered:

- **Start only when every member is back.** The second row is that case. An election needs only a
  majority, and the rolled-back member with the one that lagged is a majority.
- **Have clients remember the highest revision.** That helps only if a client that saw the record
  survives, and coordinators fail with their disks.
- **Wipe a member at every start and add it as new.** That is safe while a quorum remains. After a
  whole-cluster restart someone must compare every log offline and rebuild from the longest. It was
  not built: it is our catch-up protocol again, and it takes over the lifecycle of an etcd that the
  site wanted to run itself.

## The choice

The built-in ledger, with no etcd option. Latency is a tie. Tuned, etcd also meets the 0.25 s
fail-over target, which was a surprise. It cannot keep the promise of one plan for each epoch when a
disk is old, and the conformance suite records that as a strict expected failure.
