# How coordinators fill each other's gaps

**Problem.** An agent stops resending once a majority has a batch, so the rest must get it from peers. A coordinator may have missed one batch, or a day's worth, and a gateway stores 8,000 batches a second.

These options were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| Agents resend until all have acknowledged | One dead coordinator fills 3,072 spools. It also cannot repair a disk that is lost later |
| Each coordinator follows every peer's log of headers | Four more messages' worth of work for each batch, all the time, to find gaps that are rare |
| An index from each batch to its place on disk | 30,000 entries a second in a storm, in memory or in a second file to keep consistent |
| Exchange runs of sequence numbers, then scan pages from the newest | The summary is one pair of numbers for each agent, whatever the traffic. It is state, not a stream, so losing a message costs nothing. It needs no index, and a recent gap costs one page |

The price is that a gap of one old batch scans every newer file once.

**Details that the tests hold** (`tests/store/test_core.py`).

- Batches still on their way from agents look like gaps, so a store waits a second after an offer before it asks.
- A peer's retention can drop part of what it offered, and catching up must still end. So a pass that reaches the oldest page counts as complete. That is safe only if no page was skipped: each answer names its pass and page, and a failed write restarts the pass.
- An ack carries the lives known when it is sent, not when its batch arrived. A peer that catches up from us copies only what is synced, so a batch that syncs just afterwards must reveal that peer's new life to the agent.

**Knowing when it is over.** Gap filling first had no end that anyone could see. After a start, `missing` read 0 until a peer's offer came, and `/healthz` followed only the ledger. The outside audit replaced disks one at a time, as soon as both said so, and lost 126 acknowledged events. Making votes wait for bulk would have held up verdicts behind gigabytes. So each gateway applies the ledger's catch-up rule by itself (`store/repair.py`), and only the operator's signals wait for it.

**Gateways** take hosts by a hash of the name, each on a port of its own, rather than sharing a port with `SO_REUSEPORT`. A resend then always meets the process that holds the original, and gateway n fills only from gateway n. The price is that a data folder keeps its number of gateways.

## Hundreds of thousands of streams

A post is a stream, so that a retry at any coordinator counts once. With 340,000 of them a gateway took 425 MiB
and 70% of a core, and a repair stalled for as long as posts kept coming. Three messages listed every stream:
each offer, each repair answer (twice a second), and each page's request. The stall had a cause of its own. A
repair waited for the store to have no pass, and a trickle of posts always gave it one.

One stream for each API process would have been cheapest, but a retry at another coordinator would then count
twice. Digests over buckets of streams would not help, since every bucket also holds an agent's growing stream.
So an offer now lists the 4,096 streams that grew last and a moving window of the rest, a repair is sent each
inventory once, and a long request asks for the whole page. Together: 2% of a core, 133 MiB, and a repair in
8.4 s. They were not measured apart.

The first version dropped offers that came during a pass, as before. With windows, the same ones were dropped on
every sweep, and a test's gap was never filled. They are now kept for the next pass.
That took the gateway to 8% of a core and 153 MiB, and the repair to 7.3 s.

## The rules in 0.4.0

The [manual](../docs/ledger.md) gives what a user needs. These are the details that it leaves out.

An agent resends each batch to every coordinator until a majority has synced it. Unique ids keep one copy, and coordinators fetch what they lack from each other.

Every write has a checksum, and each start reads all the files. Each folder records how far they reached, so a start notices a lost file or end, or a copied folder, and fetches from peers what is damaged or missing. A failed write is undone, and not acknowledged.

A running coordinator meets damage in whatever is read, and looks for missing or shortened files every 10 s. It logs the file, and restarts to repair it once every peer answers or is covered for. Until then it votes, `status` shows the damage, and that store acknowledges nothing. A search that passes over damage is marked stale.

Retention trusts no wall clock, so a file ages only while its coordinator runs. A lane at its limit refuses new batches, but for 64 KiB of each host's fatal records and as much of its other faults. So no other evidence keeps a fatal record out. It also has a reserve, an eighth of the limit, for the hosts that did not fill it: those that hold under a sixteenth of the lane, or less than the mean.
