# A host's standing

## The problem

Each host had one field that said why it was set aside. Rules decided when a later reason could
overwrite it, and clearing an incident emptied it. Three trials put a broken host back in the pool:

- A GPU died as another host's rank was killed for memory, so the two shared a verdict. The batch then
  killed a twin, the verdict was cleared, and the dead GPU was cleared with it.
- A host was quarantined by three strikes, and then logged Xid 79. The record was dropped as handled,
  since the host was out already. Clearing the third strike let it in.
- The same happened to an eviction, which could not overwrite a quarantine.

## Options

| Option | Outcome |
|---|---|
| Rank the reasons, and let a graver one overwrite | Rejected on paper. It mends the second trial only: the lesser reason is lost when the graver one goes |
| Make clearing skip fatal records | Rejected on paper. It mends the first only, and two different errors in one verdict would still be cleared together |
| Keep each reason, with the failures that it rests on | Chosen |

Clearing now names an incident and a failure's signature. The fold reads both from the verdicts, so
ledgers of earlier releases need no migration. One that hit the first fault now adds up to a
quarantined host, which is the right answer.

A quarantine for strikes rests on all of those strikes, so clearing any one lifts it. Ageing does not,
because the host has been drained by then and somebody should look at it.

The list was not enough, since some fatal records never reached the ledger. Giving each a verdict was
the first idea, but a hang that is swapped and then logs its Xid would have had two. They get a record
of their own, `SetAside`. It must be proposed before any verdict: otherwise a clearing verdict that is
drafted in the same moment can give the host a place.

## Closings that were not true

| Seen | Cause | Now |
|---|---|---|
| "resumed", after `restart --full` | The new process's moves were taken for the root's | A plan answers every held verdict whose processes it ends |
| Still held, after `evict` | The same: only verdicts that were due were answered | The same |
| "it outlasted the time-out", after one second | One test meant both "cannot resume" and "timed out" | They are two. The first makes a plan due, and only the second confirms |
| Never closed | The job ended, and none of the three ways was true | A fourth, `ended` |

## Two changes of policy

The breaker used to let held hosts return by themselves, so that a mistake of ours could not empty the
pool. With no spares, a host that was confirmed as hung got its own place back 70 ms after it left,
since a hung rank passes a health check once it is killed. Held hosts now stay out. The price is that a
run of wrong verdicts needs a `release`.

Five of six hosts that lost power were quarantined as hung, because their kernels were back at once,
with no agent. From outside that is the same as a hung rank under a dead agent. Such a host is now
absent, and returns once. The price is that a host which really hung while its agent was dead also gets
one more try, after every other spare.

## The fold's cost

Every entry walked every incident to see which had recovered, and rebuilt every strike to age it. The
fold now keeps the unsettled incidents apart, and strikes in a heap. This is the CPU time to fold a
fatal record and a release for each incident, then six other entries for each, on a shared machine:

| Incidents | Entries | Before | After |
|---|---|---|---|
| 1,000 | 8,001 | 0.16 s | 0.07 s |
| 5,000 | 40,001 | 3.1 s | 0.32 s |
| 10,000 | 80,001 | 13.3 s | 0.39 s |

## The test

`tests/recovery/test_any_order.py` lets the real planner answer random faults, clearings, evictions,
releases and jobs, and keeps the banned hosts in a plain set beside it.
Six faults were planted, one at a time, and it caught each: clearing everything, a return that removes
everything, no answer for overtaken verdicts, no bar on a held fatal record, moving a noted host, and
a closing that can be overwritten.

It also found two faults in this change itself, both where a plan overtakes a held verdict. A host that
one held verdict excused escaped another's fatal record, and so did a host that had been released after
an older verdict. Being spared was a property of a host, and is now one of a host in a verdict.
