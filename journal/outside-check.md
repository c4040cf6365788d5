# The outside check

The simulator and its checker were written with the product, so they can share its blind spots.
`audit/` was written from the manuals alone. [docs/promises.md](../docs/promises.md) has its method.
Every run is listed here.

## Which ranks

`firstfault up` has cheap simulated ranks, but it owns its agents, and no documented command starts
one of its ranks under `firstfault agent`. So the audit runs `examples/train.py`. A restart then
takes some seconds, which leaves about 60 host faults in a run, but every process is the one that a
site would run.

## What it found

| Finding | Seen | Outcome |
|---|---|---|
| A rank whose agent had been restarted was blamed when it exited cleanly at `stop`, and a plan followed | In the first run of 8 failures, and then in every cluster that reached its `stop` | Fixed: [a waiter keeps the status](exit-status-across-restarts.md) |
| Acknowledged bulk events were lost when disks were damaged one after another, although `/healthz` and `missing` had called each repaired. `missing` was 0 until a peer said otherwise | 126 and 107 events in two runs; 4 of 4 times by hand | Fixed: [repair](../docs/evidence.md#one-coordinator) includes the bulk lane. The audit now aims at this window |
| When every rank raised the same error at start-up, single hosts were blamed, struck and quarantined | By accident, twice, through a wrong setting. The audit does not inject this | Fixed: only a twin that waits on another rank counts |
| With coordinators restarting every few seconds, a silent host's verdict took 44, 91 and 114 s at a 10 s time-out | One run | Fixed: the probers' own count of the silence now serves |
| Other hosts' agents, restarted or briefly cut off, postponed a `no_root` verdict for 255 s | One run: 8 violations in 436 failures | Fixed: with an agent restarted every 15 s, the verdict takes 33 s |

## Where the audit was wrong

- It killed a rank and then posted a fatal record, and counted one fault. When an outage delayed the
  post by 4 s, two plans followed, rightly. The post is now the whole fault.
- It waited for every rank to log steps, but only a host's first rank does.
- Unbroken churn of coordinators left 20 host faults in a run of 502 failures. We let them rest once a
  fault had waited 8 s for its plan. That was a mistake: it hid the slow verdicts on silent hosts,
  which were the system's fault. The rests are gone.

As a control on real processes, every coordinator's disk was wiped at once, which no promise covers.
The `durability`, `agreement`, `freshness`, `epochs`, `replay` and `starts` checks, among others, fired.

## The failure without rests was not about coordinators

With the rests gone, the first run failed: a hung rank had no plan after 180 s (seed 1167125226). We
guessed that clocks kept restarting with the coordinators. The stored reports showed otherwise. The
rank had been stopped while it was `ready`, waiting to be admitted, and both the agent and the rules
took `ready` to mean waiting on purpose, for any length of time. It was admitted, everyone waited on
it, and nobody was suspected. With quiet coordinators the give-up rule then restarted the whole job
and named nobody, which every check accepted; the churn only kept that rule from hiding the bug. In
virtual time, a hang in a window of 0.5 s shows it every time.

A ready rank asks its donor for every step, so it is now allowed one step of stillness, or what it
declares, and is then judged like any other.

## Two runs after that fix

The failing seed, 1167125226, then gave 0 violations in 506 failures. It had one unattributed verdict
and a full restart, about 155 s after a host whose agent had just been killed was frozen.

A fresh seed, 1180850734 at `52cfcbe`, failed with 19 violations in 260 failures. A host that died 1 s
into a full restart was suspected but not named for 303 s, mostly with quiet coordinators, and one
coordinator did not show as repaired for 180 s. Another cluster was lost to a race in the audit's own start.

- **The slow verdict.** Ranks may declare minutes to start, so none counted as waiting on the silent
  host. Now a job that has not taken its first step needs every host.
- **The coordinator that never showed as repaired.** A gap-filling pass that gave up left its count of
  missing events behind. It is now recounted at each offer.

## The run after those fixes

A fresh seed, 247368886 at `1d9f953`, gave 0 violations in 504 failures. Every verdict was attributed,
and the longest wait from a host's fault to its plan was 20.2 s. Operators asked for two full restarts.
In the other four, the host of the last replicas with state failed while the rest were healing.

- No host's fault fell in any of the nine start-ups, so the run does not test the first fix.
- Five frozen or dead hosts were never named. Each time, another fault's plan replaced their ranks
  first, and the audit then revived them.
- One fatal line in a kernel log got two verdicts, and one plan. The agent was killed 0.9 s after the
  line, and its successor sent it again under a new id. The `once` check counts only plans.

The start-up case was then tried once on its own, with the same real processes: a host frozen as its rank
appeared was named in 11.4 s at a 10 s time-out, and the job was whole at 14.0 s.

## Checking that it does no harm

The manuals gained promises about closings, absent hosts, the breaker, sitting out and `status`, and
the audit gained nine checks. It also stopped releasing absent hosts, so that it sees them return, and
it now kills one rank three times running, so that an error follows the job. The first run below used
the old checks, and found nothing. Every run is listed. Those marked *all* had sitting out on in
every cluster, and those marked *two* ran two of the three clusters on six cores.

| Commit | Seed | Failures | Found |
|---|---|---|---|
| `c5c7dcf` | 7441 | 121 | Nothing |
| `c5c7dcf` | 7442, all | 333 | The lone waiter. Two gaps in the manuals |
| `22996df` | 7443 | 507 | The donor. `degraded` with no step |
| `f552490` | 7444, all | 506 | The lost rank |
| `a6611f8` | 7445 | 508 | `training` from a coordinator that was behind |
| `aadebc0` | 7446, all | 501 | Nothing |
| `aadebc0` | 7447, all, two | 342 | `training` from late heartbeats |
| `aadebc0` | 7448, two | 344 | The stopped healer, named after 123 s |
| `ea07333` | 1266025978 | 506 | The stopped healer, unnamed after 180 s. `training` from late heartbeats, and after an admission |
| `ad73270` | 2123987325 | 502 | Nothing |
| `3ef793d` | 2144373475 | 504 | Nothing |

| Finding | Cause | Outcome |
|---|---|---|
| The lone waiter: a sound host was set aside with a frozen one, and the whole job restarted | A lone waiter is suspected if its operation is new to it, and every operation is new to a rank that has just been admitted | Fixed in `aadebc0` |
| The donor: a replica that was stepping sat out for 0.1 s | A probe failed between it and a frozen healer, and both ends of that path were dropped | Fixed in `aadebc0` |
| The lost rank: a sound host was struck, and a live rank was never ended | Its agent was killed after it spawned the rank and before it wrote the process down | Fixed in `ea07333` |
| `training` from a coordinator that was behind | Ranks entered a view that it had not learned, and that counted as a move | Fixed in `ea07333` |
| The stopped healer | A rank that has published nothing is not checked for being stopped, and each agent that adopts it renews its 60 s to load | Half fixed in `ad73270`: the time is not renewed, but the verdict still waits for it. Neither later run had this fault |
| `training` from late heartbeats | A host's cut healed, and its queued heartbeats told of old moves | Fixed in `ad73270` |
| `training` after an admission | Entering the view counted as a move, though a hung rank kept it from stepping | Fixed in `ad73270`: that is now `degraded` |

Most of these came once in several runs, so one clean run of 500 failures does not show that none is left.
No violation came from a starved machine: each was traced to a cause in the product.

Three of the new checks were changed after they first fired.

- `recurrence` expected the second kill of a rank to clear both hosts. The product wants both kills to come
  while training, or both while healing. That is sensible, so the manual now says it, and the audit kills a
  third time.
- `breaker` counted released hosts. The product does not, and the manual now says so.
- `status` wanted a step for `degraded`. The manual promises only a move, and entering a view is one, so a job
  that did not step for 22 s could say `degraded` for 2 s of it. That now passes. `training` still needs a step.

Three old checks changed with the manuals. `scope` and `escalation` take the ranks of a `recurring_error`
as its roots, and it does not excuse a `no_root` restart. `once` pairs a verdict with its host's latest fault,
since one host can now be hit twice in an episode.

The last of those runs, at `3ef793d`, had these counts. No replacement's rank hung as it started.

| | Seed 2144373475 |
|---|---|
| Failures | 504 |
| of coordinators (with a torn, corrupt, old or empty disk) | 288 (95) |
| of hosts and ranks | 74 |
| of agents and their links | 142 |
| Outages of the majority | 28 |
| Posted events acknowledged, and read back from every coordinator | 43,106 |
| Storm lines written | 355,120 |
| Operators' requests committed | 638 |
| Verdicts replayed (unattributed, each for an error that followed the job) | 70 (5) |
| Plans (full restarts) | 86 (12) |
| Longest wait from a host's fault to its verdict, or its rank's replacement | 17.2 s |
| Sit-outs | 9 |
| Absent hosts (that returned by themselves) | 15 (15) |
| Ranks woken after they were replaced | 18 |
| **Violations** | **0** |

## After the new driver, certificates and excusals

The product gained a step driver, certificates, sit-outs from heartbeats, standings from reasons, costs,
and coordinators that excuse an absent member. The audit gained seven checks (`certificates`, `follow_ups`,
`notes`, `bare_majority`, `barred`, `restores` and `costs`) and four kinds of episode: a bare majority that
restarts in turn, a barred spare, a noted record, and a brief pause. `degraded` needs a step again.

Every run is listed. The machine had 32 cores and other work, so each row gives the range of its load
average. Runs marked *patient* waited 3 s longer than `status` asked before the first restart of a bare
majority. That confirmed the cause of the first finding and let the other checks run, but such a run
does not count as a pass.

| Commit | Seed | Failures | Load | Found |
|---|---|---|---|---|
| `0b61fe4` | 2037674084 | 352 | 43 to 67 | The early excusal, which stopped two of three clusters. Moving in a stall. The death in healing |
| `d0cd5e0` | 179993870, patient | 406 | 55 to 73 | Moving in a stall. The death in healing |
| `9dc6b27` | 574124069, patient | 406 | 57 to 75 | Moving in a stall. The death in healing. A mistake in `promptness` |
| `ddc9bdb` | 756361050, patient | 511 | 30 to 53 | The death in healing |
| `a9cbd36` | 1587335578, patient | 663 | 27 to 125 | A coordinator that starts in a stall |
| `676439a` | 1689733473 | 670 | 12 to 40 | Nothing |
| `b109a05` | 1162786918 | 666 | 18 to 56 | A coordinator that starts in a stall |
| `fa72c2f` | 615190624 | 667 | 14 to 40 | Nothing |
| `51ba6ab` | 642808618, two clusters at a time | 669 | 2 to 23 | One late verdict, while the machine stood still. See below |
| `51ba6ab` | 642808618, only the cluster that was late | 165 | 3 to 18 | Nothing |

| Finding | Cause | Outcome |
|---|---|---|
| The early excusal: a member of a bare majority restarted as soon as `status` allowed it, voted again, and was never repaired | `status` spoke for the ledger alone. The bulk lane earns its cover a moment later, and needs every member of the majority to do so | Fixed in `44d4614` |
| Moving in a stall: `degraded` or `training` for up to 2 s, 6 to 11 s after the last step | A new view, or a signal that stopped a waiting rank, restarted that rank's wait | Fixed in `d55b9e1` |
| A coordinator that starts in a stall said the same | It had never seen a move, so it did not count the job as stalled | Fixed in `193c96f` |
| The death in healing: a rank killed in training and its successor killed as it started counted as one error, and the first host was cleared | A dead replica now sits out before its verdict, and the rules read "healing" from the view | Fixed in `1d5663d` |

None of those four came from a starved machine: each has a cause in the product.

- One verdict, at `676439a`, took 61.0 s by the wall clock, for a replacement's rank that was stopped as it loaded. Such a
  rank is named once a peer has waited 50 s for it. The majority was away for 22.5 s of that time, until 2.7 s before
  the verdict, so `deadline` passed.
- Loosening `degraded` had been a mistake. The strict check fired in the first run, and the product could meet it.
- No check saw the death in healing at first. It turned up in a timeline that was read for another reason.
  `recurrence` now looks for it, and the first three rows were judged again.
- `promptness` wanted a plan for a noted host that was convicted after its replica had been parked. That host has
  no rank to end. The check now wants one whenever any of the host's replicas is not parked.
- One run of 663 failures drew only one rank that was killed three times, so that episode now has a fixed turn.
- At a 10 s time-out, the 60 s of `deadline` has 50 s to spare. From the fifth run, a fourth cluster has a
  real site's stall limit of 50 s.

### The run at `51ba6ab`

It has one violation, so it is not a pass. At the stall limit of 50 s, a dead host was named after 106.0 s, or 95.6 s
with outages of the majority left out. The evidence points at the machine, and not at the product.

- In that time the audit noted nothing at all for 7.8 s and then for 43.8 s, in both clusters at the same moments.
  A shell loop that read the load every 10 s, and shared nothing with the run, lost 8 s and 43 s then too.
- Without those gaps the wait was 54.4 s, outages included. The verdict's certificate has a window of 50.0 s.
- Nobody was blamed for the gaps, though the longer one was four times the other cluster's time-out.

We did not find why the machine stopped. `deadline` was left as it is, and makes no allowance for this.
That cluster was run once more, with the same seed. The machine did not stop, and the longest wait was 52.3 s.
That run does not replace the first, whose counts follow.

| | Seed 642808618 |
|---|---|
| Failures | 669 |
| of coordinators (with a torn, corrupt, old or empty disk) | 337 (98) |
| of hosts, ranks and spares | 111 |
| of agents and their links | 221 |
| Outages of the majority | 67 |
| Bare majorities (restarts in them; verdicts after such a restart) | 11 (30; 22) |
| Posted events acknowledged, and read back from every coordinator | 68,703 |
| Storm lines written | 446,880 |
| Operators' requests committed | 1,231 |
| Verdicts replayed and verified (unattributed) | 78 (5) |
| Plans (full restarts) | 86 (11) |
| Settled costs read | 33,585 |
| Spares barred; records noted | 15; 13 |
| Sit-outs | 40 |
| Absent hosts (that returned by themselves) | 21 (21) |
| Ranks woken after they were replaced | 17 |
| **Violations** | **1** |

### Reading the changed tests

Every fault test and checker rule that changed since `714818e` was read by someone who had not changed it.
Running the old tests on the new code was the quickest way to see which answers had changed. Five were weaker.

| Test | How | Outcome |
|---|---|---|
| The step driver's exhaustive model | Its worlds had shrunk, and a planted bug with three replicas had no control without the plant | The control forked. The driver is fixed, and all but the largest world are back |
| A rank that gave up after a passing cause | The same input now expected blame | The old test is back, and the rule asks how long the rank had waited when it failed |
| The simulator's deadline | It ran from the stillness that the verdict itself reported | It runs from the simulator's own record |
| The harm check | Every sit-out earned an allowance, with no cap | One for each incident does |
| The refusal of an untracked scheduler that is no `LRScheduler` | It went with the search of the heap | A test shows that such a job fails after a swap, and saves nothing |
