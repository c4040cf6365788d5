# What a `recover` goes on without

## The problem

Two of three decide a record. One dies, and the other is rolled back to a snapshot, which [nothing can
tell](bugs/ledger/recover-over-an-empty-disk.md#what-cannot-be-fixed) from an intact disk. `recover` then gives that slot another value.
That cannot be prevented, but three things made it silent.

- A holder that had learned the record was shut out, and `status` told the operator to empty its directory.
- A holder that had only accepted it learned the other value, and dropped its vote with no word.
- A holder's vote in a later slot stayed valid, so a value that was drafted for another history could win there.

## Options

| Option | Outcome |
|---|---|
| Refuse `recover` unless the absent are declared lost | Not built. It saves no record, and teaches operators to pass that flag |
| Take the record back into the ledger, with its effect | Not built. A plan for an epoch that has another plan is the contradiction itself |
| Cut the holder's history at the fork, in place | Not built. The decider, the API, the volumes and both snapshots would each need a way back |
| Move the holder's ledger aside, and start again with none | Built. Catching up from nothing is the path that is most tested, and the folder reads with `--data-dir` as it is |
| Open the incarnation when `recover` is accepted | Not built. A holder that returns before anything is decided can still give its record back, and a test needs that |
| Open it with the `recover`'s own record | Built. It is a function of the history, so members cannot disagree on it |

An incarnation is the slot of that record. It sets the high bits of every later round, so older votes in later slots are void with no
further message. It is safe for Paxos because whoever proposes in a later slot has learned that record.

**Who yields.** The first sketch had the lower incarnation always yield. But a coordinator that returns to a cluster which was restored
from a backup can have the higher one, and the running majority would have thrown its ledger aside. So a coordinator yields only if it
has no quorum, and to a peer that has one, with a later incarnation and the same first record. Any other fork stays as it was: the
coordinator is named, ignored, and keeps its files.

**Accepted values.** Rivals overrule each other's votes all the time. So an overruled value is an orphan only if a `recover`'s record
comes before its holder has accepted anything later. A proposer that died in mid-proposal can therefore show a value that was never
decided. The note says "may have been decided", since no coordinator can know.

## Checks

`tests/ledger/test_incarnations.py` has the three cases in virtual time. `test_real_disks.py` rolls back a real coordinator's files,
runs a plain `recover`, and sees the holder start itself again and the lost `pause` in every coordinator's `status`. The exhaustive
model did not cover `recover` at first, and so missed [a fork](bugs/ledger/a-forgotten-recover-forked-the-ledger.md).

## Later changes

Comparing incarnations by slot was wrong [over empty disks](bugs/ledger/a-later-recover-had-the-lower-number.md), and waiting for a
quorum [could wait for ever](bugs/ledger/a-holder-blocked-recover.md). Histories are now compared by which `recover`s each has.

## The rules in 0.4.0

The [manual](../docs/ledger.md) gives what a user needs. These are the details that it leaves out.

`recover` lets a majority go on without the absent. Its record opens a new *incarnation* of the ledger. It ends the job only if agents have seen records that are lost, as after a restore. The absent coordinators' earlier votes then decide nothing, and agents refuse orders from a history that lacks this record.

If one of that majority's disks is a snapshot, the absent may hold records that the rest lack, which shows only when they return. Such an *orphan* is kept:

1. A coordinator that returns with another history yields to one that has a further `recover`, once it hears a majority that does not share its own. If each has a `recover` that the other lacks, or one began on empty disks, it yields only to a quorum. Until then it counts as absent, so the rest can run `recover`.
2. It moves its ledger to `superseded-N` in its data directory, starts itself again, and catches up. Its events stay, but a post convicts only in the ledger that it was made in.
3. It copies each orphan into the ledger, as a note with no effect on the job. Of one history, the latest 100 are copied, and the folder keeps all.
4. `history` shows each orphan, and `status` asks for an operator until one next acts.

A value that it had only accepted is copied too, as one that may have been decided.
