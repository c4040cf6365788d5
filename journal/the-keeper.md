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
