# The keeper: acknowledgements that wait for no decision

## The problem

An urgent batch is acknowledged once a majority has synced it. That needs a front's round and one sync, so about 30 ms. On
machines the slowest 1% took 19 to 28 s at 3,072 hosts and 156 s at 16,384, whenever the deciding process was full. It was that
process which stored the lane.

## Options

| Option | Result |
|---|---|
| Store first in the deciding process, and show the rules later | Not built. One look or one bundle can take seconds, and the process may be stopped |
| A thread of the deciding process | Not built. It would share the interpreter's lock with the rules, and nearly all of its work is Python |
| Each front stores its own hosts' batches, as a gateway does | Not built. It needs a folder for each front, and so a migration and a fixed number of fronts. And four syncs would go where one does |
| One more process, which owns the same folder | Chosen. No file, port or message between machines changes |
| That process also feeds the decider, in place of the fronts | Not built. A report must reach the decider on its host's turn, beside the heartbeat that names it, and a fatal record would wait for one more hop |

## What had to stay true

**A lost disk's acks are struck out.** A new life copies its peers' inventories, and their later acks name that life. With the
ledger in one process and the acks in another, a keeper could go on acknowledging under the old lives after its coordinator had
listed its holdings. So the report to a new life leaves through the keeper, with the lives that it must know, and the keeper
adds the inventory. The ledger is unchanged, since any message may be slow. The gateways' own protocol of repair would have done
too, but a decider could then become active before it had its peers' evidence.

**What is acknowledged reaches every decider.** Before, a front with no room dropped a batch, and its agent sent it again. Now it
is acknowledged, so nobody does. The front marks it, the keeper names the segment, and the deciding process reads from there.
Refusing such a batch would have been simpler, but a stopped decider would then stop acks after 32 MiB. A decider that starts
reads all segments, as before. It keeps its own list of what it has seen, so it is shown nothing twice.

## Costs

One more process, and both it and the deciding process read the lane at a start, side by side. A front now unpacks each new batch, so
that none is stored which nobody can read. A monitor's post, and gap filling, still travel by the deciding process's port, and
wait for its event loop, though not for its backlog.

## What each change gains

`python -m benchmarks.coordinator_cost`: one coordinator with four fronts, and light hosts with the agent's own outbox, all on four cores of
a busy machine. Every host tells of its ranks' deaths within one second. The times are the slowest 1% of acks.

| Change | 3,072 hosts, eight batches each | 16,384 hosts, two each |
|---|---|---|
| 0.4.0 | Over half had no ack when the run gave up, after 60 s | Not run |
| The keeper | 0.52 s, with one front | 4.1 s |
| A round's faults go to the decider together, and a large job's agent resends a fault after 1 s and not 0.25 | | 3.7 s |
| A front sends acks as they come | 0.30 s | 1.5 s. Later, on a quieter machine, 0.91, 1.20 and 0.98 s |

Each figure is one run. At 16,384 hosts the four cores are full: the coordinator needs 5.8 s of CPU until the last ack, and the hosts' own
side runs there too. One front's share of that load, 4,096 hosts, took 0.06 s with cores to spare. The limit is about 0.03 s.

**Wrong guess.** Acks at first left in 2 ms slices, as orders do, so that no fatal record would wait behind them. But a front that is
short of CPU reads for much longer than 2 ms in each turn, so it took in batches faster than it answered them.

## On machines

One run each of `dd476d06`, which had the keeper but neither later change. The slowest 1% took 0.2 s with forty faults at once, and 1.0 s when the
whole job failed, at 3,072 hosts. At 16,384 they took 0.03 to 0.26 s, but for a pod in the dark. When every rank raised they took 5 to 6 s, so **the
aim of 1 s is missed there**. Hosts sent six batches each, and the fronts were full: each spent about 5 s of CPU on its 24,000, with their
resends and heartbeats. The keeper was not full. Unpacking is about a fifth of that. The rest needs fewer batches from each host, or more fronts.
