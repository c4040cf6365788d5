# A majority that is up should decide

## The problem

Lose one coordinator of three for good, restart another cleanly, and nothing was ever decided again. The
same went for two of five and one restart. A new life trusts no disk, so it must copy a majority without
itself, and a bare majority has one peer too few. Over months of training this is certain to happen.

The voters cannot simply shrink. A value that only the absent one and the restarting one accepted is on
neither the remaining peer nor, if its disk is old, the one that restarts.

## Options

**A core in the ledger.** Records name the coordinators that are present. Decisions, reads and
acknowledgements need a majority of all and of the core, and a restart copies half the core. It changes
every quorum in the system: the proposer's, the reader's, each agent's outbox and the API's poster. It needs
two records for each change, and a rule for changes that are undecided. It was not built.

**Excusing, in the crash vectors.** The protocol already has a way to void all that a coordinator says:
know of a later life. So the others invent one. Then each does the catching up that this life would have
done, and keeps the result. A peer that has done so is as good a source as that life would have been, and
counts twice. No quorum changes, agents do not change, and no record is written. It is about 100 lines.

## Why it is safe

Let a majority be *m*, and let *r* catch up from *m* − 1 real peers, one of which covers for *x*. Take any
majority *Q* that vouched for something with *r*'s earlier life. If *Q* holds one of the real peers, the old
argument applies. Otherwise it holds *x*, in one of two lives.

- **A life from before the excusal.** *Q* meets the majority that the covering peer copied. That member
  vouched before it knew of the excusal, or its reply would have struck out *x*'s. So the cover has it.
- **A life from after.** That life caught up from *m* real peers, or by the cover of a later excusal, which
  *m* members other than *x* knew of. Either set meets *r*'s *m* − 1, since neither holds *x*. So *r* learns
  that the excusal is no longer the latest and does not use it, or else *x* learned of *r*'s new life and *Q* is void.

The first sketch let every excusal count. Two members of five that were both excused could then each come
back through the other's cover, unknown to the peer that a third restarted from. Hence one register for the
latest excusal. That sketch is now a planted bug.

The first timer rule excused whoever a member missed. In a chain, where c1 hears both and c0 and c2 do not
hear each other, the two ends would have excused each other and left no quorum. So all who are up must agree.

## A hole in the released protocol

The random walks failed in 25 of 800 runs with five members, and I took that for a flaw in excusals. With
excusals turned off they failed in 21 of 400. The rule "or else copy all peers, caught up or not" took
reports from different times. c3 reads c0 while c0 is empty; c0 then catches up from c2; c2 loses its disk;
c3 reads c2. No more than two disks were ever bad at once, and c3 votes without a batch that it had
acknowledged. It needs three lost disks within one catching up, and a lost ping, so no earlier search had
reached it. Now those reports must all know of each other's lives, which makes them one moment's. Bulk
repair had the same rule, and has the same fix.

## Checks

| Search | Result |
|---|---|
| Exhaustive, three members, with one batch of evidence or two rival values, an excusal and an empty or old disk | Clean: 10,158, 78,865 and 13,587 states |
| The same with a cover that is not earned | Caught in each |
| Walks with five members, any number of excusals and lost disks | Clean. They catch five planted bugs |

