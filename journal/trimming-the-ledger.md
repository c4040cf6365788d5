# Trimming the ledger

## The problem

Each coordinator held every record in memory, and two of its processes replayed them all at each start.
That took 18 s at 80,000 records. Every incident must stay readable and replayable, and the state that
the records add up to changes with nearly every commit to the planner.

## Delete, or only move aside?

In the soak, five records an incident take about 1 kB of volumes, most of it the verdict and its bundle,
which must be kept anyway. Deleting the routine records would save little. It would also make the snapshot
the only copy of the state, and so a stored format that every later release must read, made of the
planner's private fields.

So no record is deleted. Old ones go to compressed volumes, and a snapshot is a cache, keyed by a digest
of the source. Two releases never read each other's, and a wrong one can be removed. The price is one full
replay at each upgrade: 38 to 51 s at 800,000 records with three coordinators doing it at once on a shared
machine, and 8 s at 80,000 long ones.

An empty disk copies every volume before it votes, and uses a peer's snapshot only to skip the replay.
Voting first and filling in later would be quicker than 9 s at 800,000 records. It would add a third kind
of "not repaired yet", and a way to lose old incidents.

## Forget old incidents, or pack them?

The decider needs few old incidents: the open ones, the last 64, and those that a host's reasons name. But
a list of what may be forgotten is a rule to keep in step with the planner, and one miss would crash every
coordinator on the same record. Packed pages behave as a list does, so a miss costs only time.

Moves needed no pruning in the job's view, which has at most one for each place. They grew in the API,
which kept a view for each incident, and those are now packed. The state holds one checkpoint.

## Wrong guesses

- **A pickle keeps a value.** msgspec omits a default only if the field holds that very object. A `0.0`
  that had been through a pickle was written out, so a verdict from a snapshot no longer matched its replay
  byte for byte. The test compared values, and passed on 40 fuzzed ledgers. The audit found it on real
  machines. The test now compares bytes.
- **Compressed pages are small.** Each kept the compressor's whole buffer, and took 44 KiB for about 8.
- **An hour has few incidents.** The search for incidents to follow up went through the last hour's each
  second, and unpacked a page for each. At 2,000 in the soak a read timed out.
- **The ledger is what makes a start slow.** With snapshots a start took 1.75 s at 800,000 records, and
  1.62 s at ten. Half of that was gateways waiting out their half-second rounds, which now begin shorter.
  And a day of job-wide stalls at 3,072 hosts, 86,000 reports, cost 2.2 s to unpack. Skipping those that a
  later epoch's supersede made it 0.5 s. Every evidence file is still read, for its checksums.
- **What grows is what we keep.** From 500 to 5,000 incidents the deciding process grew by 16 MiB and the
  API by 32, far more than `tracemalloc` saw. With one heap and a fixed threshold for mapping large blocks,
  glibc gave the rest back, and they grew by 6 and 17. What that costs in a full-size storm was not timed.
- **A snapshot need only bring the state.** Applying a record also dropped the request that waited for it,
  and a snapshot skipped that. The audit saw a retried `pause` recorded twice by a newcomer. The test of
  snapshots against replays had no request waiting.

## What grew, and what still does

We had put the API's growth down to its packed pages. Sizing every field after 2,838 incidents showed that half of it
was three small things that had never been packed.

| For each incident | Bytes before | Now |
|---|---|---|
| API: its charge, brief and quarantine | 1,080 | Packed, on disk |
| API: pages of incidents, plans, courses and rows | 890 | On disk, in a file with no name |
| Both: request ids | 280 | The same, until there are 20,000 |
| The API's counts by epoch; the deciding process's stream for each post | 250 each | The same, until retention drops them. The soak ends long before that |
| Deciding process: pages of incidents and plans | 330 | The same, with no bound |

Every read that we compared gave the same bytes in the same processor time. From 500 to 5,000 incidents the API went
from 68 to 75 MiB, where it had gone to 85, and only 1 MiB of that came after 3,000. The deciding process went from 59
to 66, as before. That is one run, on a machine with a load of 60 to 140, so its times say nothing.

The deciding process's pages stay in memory. Its event loop would have to read them back for each snapshot, and it
must never wait for a disk. That costs 1.6 MB in a year. A `report` over all time still goes through every charge, at
about 7 µs each.
