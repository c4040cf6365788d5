# A mark in memory, to show that a disk is not old

## The problem

Once a majority has restarted together, nothing is decided until the absent return or an operator runs `recover`. A disk cannot
show that it is not an old copy. But if only the process restarted, the machine's memory is still there. So the idea was to note
in `/run`, after each sync and before any reply, how far the log has reached. A disk that reaches the mark would vote at once.

## What the model found

`tests/ledger/test_marks.py` runs the exhaustive search on three members, with the production member but for that one rule.

| The member that restarts | World | Result |
|---|---|---|
| Begins a new life, as caught up | It was excused, and another then loses its disk | **An acknowledged batch is lost.** Its new life outranks its excusal, so its acks count again, while a peer's cover still stands in for it |
| Keeps its life, with a mark of the last sync | It had reported to a peer's new life, with that life still unsynced | **An acknowledged batch is lost.** It forgets the new life, so its ack no longer strikes out the one from the lost disk |
| Keeps its life, with a mark of all that it knew, synced or not | Both | Clean. It is then a process that was only paused |
| The same | Its machine goes back to a snapshot that has the memory too | **One slot gets two values**, with one machine at fault. Today's rule is clean in that world |

So the rule as proposed is unsafe twice over, with an honest mark. We had expected the first row to hold: a new life seemed the
cautious choice, and it is the one that undoes an excusal.

## Why the third row was not built

It is safe only while the mark cannot go back with the disk. A hypervisor's snapshot takes memory, the boot id and the steady clock
with it. To stop the service, take a snapshot, try an upgrade and revert is an ordinary thing to do, and is safe today. Nothing on the
machine tells that from a plain restart, and the one coordinator that could tell is the absent one. A snapshot of a coordinator that
is running has the same flaw under any rule, but it does not pass through a start, where we promise to catch it.

It would also gain little. A power loss or a reboot takes the mark, and those are what restart a majority. A crash of every process
needs no mark, since all come back. What is left is a restart of the rest while one is away, which an excusal already allows one at a
time. And every evidence folder would need a mark, and ballots and reads a number that outlasts a start.

The wait stays. `status` names whom it waits for, and `recover` ends it.
