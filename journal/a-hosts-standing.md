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

## The rules in 0.4.0

The [manual](../docs/pool.md) gives what a user needs. These are the details that it leaves out.

### States

`state` in `firstfault hosts --json` is one of these. `pool/lifecycle.py` has every move between them.

| State | The host | It leaves that state when |
|---|---|---|
| `spare` | Is idle, with nothing against it | A plan gives it a place |
| `reserved` | Has a place, in which its ranks have yet to train | Its replica trains |
| `active` | Trains | It loses its place, or its replica restarts |
| `fenced` | Was an origin, and gets no place | Its tests begin, or its absence ends |
| `diagnosing` | Runs tests | They end |
| `probation` | Has returned to the pool, and is used last | A plan takes it, or `strike_age_s` (a week) passes |
| `quarantined` | Is out of service | An operator releases it |
| `retired` | Belongs to an earlier job, or was removed | A job lists it, or it is added |

### Standings

A sound host's standing is `holding`, `spare` or `retired`. Any other follows from the gravest of the reasons against it. `firstfault why HOST` lists those, and `firstfault release` removes them all.

| Reason | Standing | It goes by itself when |
|---|---|---|
| A verdict that claims `fault`, even if its plan is held, or a fatal record, whether or not the job lists the host | `quarantined` | Never |
| A fatal record under `observe_only` | Unchanged, but later jobs give it no place | Never |
| A failed diagnosis | `quarantined` | Never |
| A second origin within a week, or `max_strikes` strikes | `quarantined` | One of them turns out to be the job's error |
| An operator's eviction | `evicted` | Never |
| Any other origin, such as a hang, a mismatch or slowness, or an ambiguous verdict | `suspect` | It passes a diagnosis |
| A fatal line that cannot be dated | `suspect` | It passes a diagnosis |
| It was silent, unplugged or rebooted | `absent` | It passes its health check, and answers the probe of a host that trains. It is then tested as a spare |
| A strike, for a process that failed | Unchanged. It is tested if it lost its place | It is older than `strike_age_s`, or turns out to be the job's error |
| A noted record | It keeps its place until its replica restarts, and is quarantined when the job ends | Never |

**Drains.** A host that is quarantined for a second hang or for strikes is drained only once the job has got past that point, since the error may follow the job. That is when its replica trains again and none sits out, or after a full restart at the next checkpoint, and at the latest when the job ends.

**The breaker** trips once 2% of the job's hosts, and at least four, have been quarantined within an hour. Further hosts are `held`. They are swapped as usual and stay out until released, but they are not drained.

**Health checks.** An idle host that fails `agent.health_check` gets no place. `status`, `hosts` and `why` say so, with the last line that the check printed. A check that cannot be run has failed, and a pass counts only for `health_interval_s` plus `health_timeout_s`.

**Releases.** A release covers the fatal lines that the host's agent has read by the time it hears of it. If no fatal record was known at the release, one that the running agent has read meanwhile still counts. A host's fatal record outlasts its ledger, and is told to the next.

#### Evidence that cannot be dated

A fatal line convicts if the agent sees it arrive, or if its place in the log or its date puts it after any repair. Otherwise a broken host and a repaired one can leave the same log. Such a host is a suspect until it passes a diagnosis. If it trains, it first leaves the job as an evicted host does. Where no plan can be made, it trains on, and `status` says why.

| The case | What is not known |
|---|---|
| A line was logged while no agent ran, and the host has rebooted. It has no date, or one whose zone is unknown | Whether a repair came after it |
| A line was logged while the agent was down or cut off, and the host was released meanwhile. So too for any idle host whose agent was away at its release | Which came first |
| A new agent of a released host finds a gauge that already shows a fault | The same |
| A monitor posts an undated line again after a release | Whether it is a second fault. A line that keeps coming fences its host once a week |

A gap in a host's log, as when a file was rotated away unread or the kernel's buffer overran, may have held a fatal line. The host is tested when it is next idle, and stays in service meanwhile.

#### A second origin

Tests miss some broken hosts, so a pass gives probation and not innocence. Trouble that begins at the same host again within a week quarantines it.

- An origin counts only if it cost a restart, and not if a switch or a dead path explains it.
- An outage does not count if another host went away with it, however far apart they come back.
- Four sit-outs in a row make a host flaky, and then count towards no other verdict. The count begins again whenever a neighbour drops out with it, as behind a flapping switch. `history` then shows a `shared outage`. A neighbour is one of the two next hosts on either side, in the job's list or in the host's replica.
- An ambiguous verdict does not count, since the trouble may have been another suspect's.
