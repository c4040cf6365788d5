# What a heartbeat costs

## The problem

A coordinator took 0.9 core between storms at 3,072 hosts, against a target of 0.25. At 16,384 hosts
its deciding process took 0.55 to 0.8 of a core before anything had gone wrong, and four fifths of
that was heartbeats.

## The limit

Each host sends each coordinator two heartbeats a second, so there are 6,144 at 3,072 hosts. The
period is on the path of a dead host's lost time, so we kept it.

| For each heartbeat | µs | Cores at 6,144 a second |
|---|---|---|
| A read, TCP's ack and TLS, on a cold connection ([transport](transport.md) measured 29 with a reply) | about 20 | 0.12 |
| Decode, encode and decode again | about 5 | 0.03 |
| The decider's own work | 4 | 0.02 |

So the floor with TLS to every coordinator is about 0.17 core on our fastest machine. The cluster's
machines run the same code 1.5 to 2.5 times slower, so 0.25 is under the floor there.

## Wrong guesses

- The design said that fronts should summarise heartbeats. A profile showed three quarters of the
  samples outside Python, in both the fronts and the deciding process. The cost was waking up: each
  front woke for each message, and the deciding process 1,300 times a second.
- Having fixed that, we took the decider's 4 µs to be the same everywhere. At 16,384 hosts on the
  cluster it was 30. Each host's entries in a dozen tables have left the cache by its next heartbeat.
- Our first sample of calm heartbeats was a fixed number a second. Made tiny for the fuzzer, it fell
  on spares every time, and `status` called a training job stalled in 8 of 130 runs. Now all of them
  take the usual way while the sample has not shown the job to move.

## What each change gained

`firstfault bench ingest --hosts 3072 --coordinators 1 --calm 2`, and `benchmarks/deciding_cost.py
16384`, on a shared 32-vCPU machine. Each is one run.

| Change | Measure | Before | After |
|---|---|---|---|
| Fronts read in 20 ms rounds, all at the same instants | Cores while calm | 0.43 | 0.27 |
| The agent numbers its calm heartbeats, and a repeat only replaces the last | Deciding process at 16,384 hosts on the cluster, on different machines | 0.55 to 0.65 | 0.35 to 0.45 |
| Slow hosts are timed in blocks of 1,024 | Longest wait while calm, at 16,384 hosts | 142 ms | 12 ms |
| A record no longer walks the job three times | From a chosen plan to its orders, likewise | 25 ms | 5 ms |
| Before a large job begins, heartbeats keep its period and not the default's | Heartbeats a second while 16,384 hosts connect | 65,000 | 16,000 |

All together, with five coordinators on a quiet machine, in three alternating runs each of
`bench ingest --calm 1 --storms 3`. The first column's drivers push every first symptom, as agents then did.

| | `f5e9d6e` | `cfe2a7f` |
|---|---|---|
| Cores while calm | 0.68 to 0.69 | 0.34 to 0.45 |
| Cores in a storm | 1.87 to 1.88 | 1.13 to 1.32 |
| A fatal record acknowledged: median, p99 | 3.5 ms, 74 to 218 ms | 13 ms, 27 to 28 ms |
| Fatal record to the plan at every host, worst of three | 382 to 638 ms | 135 to 146 ms |

Rounds cost a fatal record 10 ms on average, and that is the whole rise in the median. Spreading bulk
batches [over turns](pulled-or-pushed-reports.md) doubled the gateways' cost while calm, from 0.03 to
0.06 core, since they now wake for each host's metrics.

## What is left

One coordinator took 0.34 to 0.36 core in three samples of 20 s, on a machine with a load of 100 on 32 cores. The shares
are from one `py-spy` profile of a front and one of the deciding process.

| Process | Cores | Of which |
|---|---|---|
| Four fronts | 0.21 to 0.23 | TLS, the event loop and system calls 72%; decoding, holding and encoding 26% |
| Deciding | 0.10 to 0.11 | Replacing each host's last heartbeat 38%; decoding 28%; the sampled heartbeats 13% |
| Gateways and API | 0.03 | |

No one function is worth much. If fronts passed on bytes unread, and the deciding process decoded only what it uses,
about 0.07 core would go, by these shares. That still misses 0.25, so neither was built. Only fewer TLS messages would
meet it.

## Not built

| Option | Why not |
|---|---|
| Fronts pass on only the names of calm hosts | It would save the deciding process its decoding, a third of what is left. But twins' positions, step times and the loudest host are read from the latest heartbeat, and each would need a question |
| Heartbeats by UDP, with a key from the TLS connection | About 5 µs each, by estimate, and no acks. But a full queue drops datagrams, and overload would again look like silence |
| Each host sends to one coordinator, which forwards whole runs to the others | A fifth of the TLS messages, and the only option that would meet the target on slow machines. A frozen coordinator would hide a fifth of the job until the others asked for it directly. It is the next thing to try |
| Orders go to each host from a majority, not from all | Two fifths fewer packets at each record. The first copy arrives no sooner |

## At 16,384 hosts

On machines a coordinator took 3.8 cores between faults, against an aim of 2. `python -m benchmarks.coordinator_cost` measures a calm, with
one coordinator on four cores of a busy machine. Three runs each, in turns:

| Cores | 0.4.0 | After |
|---|---|---|
| Four fronts | 0.91 to 0.98 | 0.66 to 0.71 |
| Four gateways | 0.32 to 0.36 | 0.16 to 0.17 |
| Deciding | 0.16 to 0.18 | 0.14 to 0.15 |
| **All, with the API and the keeper** | **1.39 to 1.52** | **0.98 to 1.04** |

Each change by itself, side by side at 4,096 hosts, in one run:

| Change | Before | After |
|---|---|---|
| A gateway with many hosts reads in 50 ms rounds. It stays awake while a search or a copy is under way. Bulk acks come up to three rounds later | 0.115 core, and 457 wakes a second | 0.049, and 20 |
| A front checks a repeat, and keeps the bytes that came. They pass four calls and not ten, and are not encoded again | 27 µs a heartbeat | 20 |

### The limit

`experiments/tls_transport/rounds.py` only reads, in the same rounds, and decodes nothing. One run, side by side.

| Way | µs a heartbeat, with the kernel's |
|---|---|
| uvloop's TLS | 12.0 |
| The same, into one buffer | 12.8 |
| The same, without the wrappers of `ssl.py` | 11.4 |
| Our own loop over epoll | 9.9 |
| The same, with no TLS | 3.7 |

So a front is within twice the limit, and a transport of our own would save it a tenth. An agent makes one system call for each
coordinator and heartbeat, and takes 1.1% of a core in all (`benchmarks/agent_cost.py`), so it was left alone.

On machines, in one run of `dd476d06`, a calm coordinator took 1.2 to 1.7 cores, so the aim is met. With storms it took 1.8 between faults. Those
were other machines than the first run's, so not all of that fall need be ours.

What is left is the number of TLS messages. Only forwarding between coordinators, above, would change that by a multiple. It changes what silence means, and
virtual time has no fronts in which to search for its faults, so it is still not built.

### Wrong guesses

- The profile is flat, and nearly all misses of the cache, so we tried huge pages. The front took 0.23 core with them and 0.24 without.
- Our experiment at first gave uvloop 19 µs in the kernel. It asks for 256 KiB at each TLS read, and glibc maps those afresh until the process
  has once freed a larger block. A real front makes no such calls, as `strace` showed.
