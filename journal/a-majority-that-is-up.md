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
| Exhaustive, where the excused one also comes back | Clean: 1,638,653 states |
| Exhaustive, where both of the rest lose their disks in turn | Not finished in 12 minutes, and dropped. The walks cover it |
| 10,000 walks each of three, four and five members, with any number of excusals and lost disks | Clean; 12,084 catch-ups used a cover. They catch five planted bugs |

## What it costs

`python -m experiments.availability.compare 60` runs both designs on the same 60 schedules of ten minutes.
The figure is the share of the time with a majority up and in touch in which it could not decide. Failures
are far denser than at any site, so only the ratios mean anything.

| Coordinators | Failures | Never excuse | After 4 s | After 30 s |
|---|---|---|---|---|
| 3 | Machines die, and the rest restart | 30.4% | 7.6% | 16.9% |
| 3 | Partitions | 0.0% | 12.0% | 7.0% |
| 3 | Flapping | 4.5% | 5.5% | 4.5% |
| 3 | All of them | 26.5% | 14.3% | 16.2% |
| 5 | Machines die, and the rest restart | 18.4% | 3.6% | 10.0% |
| 5 | Partitions | 0.0% | 1.7% | 1.2% |
| 5 | Flapping | 0.9% | 1.0% | 0.9% |
| 5 | All of them | 17.9% | 5.3% | 11.1% |

I had expected the price under partitions to be negligible. With three it is not: one is cut off and
excused, a second is cut off, the first returns, and it cannot catch up from one peer. I looked for a way to
let a member that never lost its memory come back through one peer. There is none: that peer could then
restart from the other's cover and forget that it had let it back. A core in the ledger has the same wait.

Four seconds was chosen. It is the best of the three on the mixed schedules at both sizes, and the wait that it
adds ends when a partition heals, where the one that it removes needed an operator.


## Whom to wait for

On real machines with two of five dead, a restarted coordinator said both that one at a time could restart and that
no other should be taken down. It warned of every peer that it did not know to be repaired, and a new life never
learns that of a dead one. We had exempted only the excused one, which was a guard for one case. The warning is now
about coordinators that are up, since waiting repairs no other, and the exemption is gone.

## The cost of a cover at full size

With two of five killed in a storm at 24,576 ranks, nothing was decided for 10 s, from the moment of the
excusal. One of the three that were left had its deciding process at a full core for just that long, and a
bare majority needs every vote. It was not profiled. But while a member copied for a cover, each message and
each sync unpacked and compared every peer's whole inventory, which takes 1.5 ms at 3,072 hosts. Now only what
was still lacking is looked at again. That has not been tried at full size, and a second wait in the same run,
of about 4 s, seems to have had [another cause](a-sit-out-that-never-came.md), which may have added to this one.
