# Changing the coordinators

## The problem

The list of coordinators came from the cluster's file, and changing it took a restart of them all. A
machine that was lost for good could only be replaced at the same address. Over months, machines are
returned and racks are moved.

Reconfiguring Paxos is well known. Three things here are not in the textbook version: a member may
forget everything, evidence is acknowledged by a majority outside the ledger and counted at thousands
of agents, and the bulk lane is copied by other processes at its own pace.

## Options

| Option | For | Against |
|---|---|---|
| Only move: a name keeps its vote, at a new address | No change to any quorum | Cannot go from five to three when two are lost |
| Joint majorities of two lists | Any change in one step | Every count, the agents' included, has two cases, and it still needs the evidence copied |
| Each list is a new instance, seeded from a majority of the last | The old proof applies to each | Nobody votes while it seeds. A first life must be told from one that forgot. One cannot grow to three |
| One member at a time, and copy before the next change | Nobody stops voting. The copying is what a cover already does | Two commands from three to five |

Only the last was built. The others were rejected on paper.

## Why it is safe

Call a member a *keeper* of something if it holds it, or has yet to catch up. Majorities of
neighbouring lists meet, so if a majority of one list keeps a batch, every majority of the next has a
keeper. That is enough for catching up, for Paxos and for the loss of a minority.

It is not enough for a second change. With five members, a batch is on a, b and c. Retire c, then b,
and it is on one of three. So a list may change only when a majority has *settled* under it, by copying
a majority that knew of it. Then a majority keeps everything again. An acknowledgement counts only
under its own list, so none can complete behind that copying.

The first sketch tied each list to the slots after its record. But a list can be known from a message
while the only member that knew the record is dead, and then nobody could finish that slot. Votes are
kept just as batches are, so the latest known list may decide any slot. The ledger only puts the changes
in order.

An excused member that is retired must stop counting as covered. Forgetting its life would have done
that, and was wrong: if the name came back, an old process could outrank the new one.

## Smaller decisions

- **Agents store no list.** A front greets each host with it. One that was stored would outrank the
  file after a cluster was set up afresh elsewhere, and the agent would never find it.
- **The ledger holds addresses only for those that were added or moved.** The rest stay as each
  machine's file has them, so proxies and a renumbered site work as before.
- **A process that is no member stays up and says so.** If it exited, its supervisor would restart it
  for ever, and each start of a moved one would end the life of its successor.

## Checks

[Another entry](searches-and-batches.md#the-ledgers-searches) has the searches. A world of four members with one
added and a lost disk did not finish in 25 minutes, and was dropped for one of three. The walks cover it.

One planted bug is not caught by any search: heeding messages that were sent under an earlier list. The
small worlds and 1,000 walks stayed clean with it. That rule rests on the argument alone.

## What real machines found

Five coordinators on machines of their own served a PyTorch job, its faults and the audit's clients
(`python -m audit.remote`). Over eight minutes they dwindled to three, restarted in turn on old and empty
disks, all lost power together, and one was moved, two were retired and two were added.

The first run failed in four ways, none of which the models or loopback had shown.

| What happened | Why |
|---|---|
| A coordinator crashed as a fourth was added, and nothing was decided for a minute | The newcomer's gateway answered before the ledger had heard of its life. The models stop at the ledger, and on loopback the ledger always won that race |
| After a restart, verdicts no longer matched their replays | See [trimming-the-ledger.md](trimming-the-ledger.md) |
| Readers stopped at slot 2,048 | They reread their last three slots, and a page ended with its volume |
| Posts were refused for good, as of unknown hosts | A process that had not caught up answered 404, where 503 sends a client elsewhere |

With those mended, the same schedule and seed gave 44 verdicts, all replayed, 4,000 records with no fork,
and 23,756 acknowledged events and 220,240 log lines on every final member. Each restart of a bare
majority held decisions for 3 to 4 s, and the loss of all power for 8 s, of which 5 s were the outage.
That run also showed that a request to a process that is no member waited 10 s to be refused. That
starved its load, so no empty disk was far enough behind to take a peer's snapshot; only tests on one
machine have done that.

## The rules in 0.4.0

The [manual](../docs/ledger.md) gives what a user needs. These are the details that it leaves out.

Each change adds, moves or retires one coordinator, so majorities of neighbouring lists overlap. Every vote and acknowledgement counts only under the list that it names. The next change waits until a majority has copied the votes and evidence under the new list, so nothing leaves with a retired coordinator.

A new coordinator counts as down until it has caught up. If one of three is lost just as a fourth is added, decisions wait.

A coordinator on an empty disk knows only its file. So the list may not grow past twice the length of the file that any coordinator was started with, and from one to three takes a restart of the first.

Until the first such change, the list can also be edited in the file, with a restart of them all on their own disks. The new list must keep all of the old one, or at least half of it on disks that are neither new nor damaged. Otherwise the coordinators serve nothing, and `status` gives the safe steps. Agents learn of such an edit from the coordinators. For an earlier release's data directory, the old list is every name that it has met.
