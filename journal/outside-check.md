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
| Acknowledged bulk events were lost when disks were damaged one after another, although `/healthz` and `missing` had called each repaired. `missing` was 0 until a peer said otherwise | 126 and 107 events in two runs; 4 of 4 times by hand | Fixed: [repair](../docs/ledger.md#restarts-and-lost-disks) includes the bulk lane. The audit now aims at this window |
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

## After changing coordinators, volumes and the stand-in

The four old clusters still passed, and every finding below came from what was added. Four clusters are new:
`changing`, `defaults`, `unchanged` and `healthy`. So are the checks `membership` and `unharmed`, and a second
half of `status`, which looks for `stalled` amid steps. The ledger gives every party one address for a newcomer,
so the audit's proxy cannot stand between them, and the two clusters that change are paused in place of being cut.

Every run is listed, with the product's commit. All but one shared a 32-core machine with other work.

| Commit | Seed | Clusters | Failures | Found |
|---|---|---|---|---|
| `cfe2a7f` | 1019343829 | The four old ones, with the old checks | 666 | Nothing |
| `1853a08` | 941711953 | `changing`, `unchanged` | 201 | The stuck read. Ended by hand |
| `0b9fe47` | 1360400680 | `defaults`, `healthy` | 190 | False stalls. The old list. Stuck by the audit's mistake, and ended by hand |
| `6ad2150` | 122301923 | `changing` | 172 | The rank that never was. False stalls. The old list |
| `bb62aeb` | 469479283 | The four new ones | 592 | False stalls. The old list. False training. Stuck by the audit's mistake |
| `33a396e` | 924951081 | All, each on 4 cores of its own | 1,331 | The request recorded twice. The late verdict. False stalls. False training |
| `0737368` | 1296624454 | All | 1,330 | The overflow. The stale sit-out. False stalls. The old list. False training |
| The same, with the sum taken modulo 2^64 in a scratch copy | 1296624454 | `healthy` | 202 | False stalls. The old list. It got past the ninth name, and was read back whole |

| Finding | Cause | Outcome |
|---|---|---|
| The stuck read: `GET /v1/ledger` went no further than slot 2,048 | A read that began before a volume's end stopped there | Fixed in `0ee82db`, after a run on real machines had found it too |
| The rank that never was: a sound host was blamed and struck | Its agent was killed after it made a rank's board and before it spawned the rank | Fixed: the successor starts it |
| The request recorded twice: a retried `pause` took effect again after 10 s | It waited at a newcomer, which then took a snapshot and so never applied the record that would have dropped it | Fixed in `0737368` |
| The overflow: adding a ninth name killed the newcomer and a sound coordinator, at every start | A gateway sends the sum of all lives. A life is 1.9e18, retired names keep theirs, and ten pass 64 bits | Fixed in `32f1e09` |
| The late verdict: a dead host was named after 64.5 s, or 60.5 s without outages | It died as ranks loaded. Both live coordinators then restarted, and the verdict came 50.7 s after the second | Fixed in `3bdda7f` |
| False stalls: a confirmed `status` says `stalled` for up to about a second while the job steps, and once `held` | A coordinator that has just started, woken or been reconnected has heard no host, and counts none as unheard | Fixed in `a68061e`: [it says `unheard`](what-status-knows.md) |
| False training: an unchanged script that is stalled shows as `training` | For 2 s when one rank stirs. Once for the first 16 s of a stall, with no cause found | Changed in `a68061e` and `bedb63e`. A second stir can still do it |
| The old list: a confirmed `status` pairs a slot past a change with the members from before it | The quorum is read before the slot is confirmed | Fixed in `77e23f5` |
| The stale sit-out: a sound replica sat out for 0.3 s | It was called still for 2.5 s, just after an outage in which all had waited for a dead rank | [Fixed](standing-by.md#three-other-sound-replicas-that-sat-out), by its likely cause |

### The run at `0737368`

It ran on a draft of that commit, which was not kept. It is not a pass. No slot forked, no sound host was named, and every fault was answered within 60 s, outages apart.
The healthy job had no verdict, plan or sit-out, and never stood still for 3 s.

The overflow left `healthy` with three of five coordinators, so that cluster was never stopped or read back in full.
The three held all 29,052 acknowledged events. The two that could not start fail `durability` and `delivery`, and
102 requests fail `actions` because nobody read their slots.

| | Seed 1296624454 |
|---|---|
| Failures | 1,330 |
| of coordinators (with a torn, corrupt, old or empty disk) | 687 (223) |
| of hosts, ranks and spares | 178 |
| of agents and their links | 465 |
| Coordinators added, moved and retired | 10, 26, 8 |
| Old and empty disks that came back behind a trim | 6, 18 |
| Outages of the majority | 120 |
| Posted events acknowledged | 152,207 |
| Operators' requests committed | 42,012 |
| Verdicts replayed and verified (closed as resumed) | 126 (3) |
| Plans (full restarts) | 115 (12) |
| Confirmed reads of `status` (false stalls) | 30,137 (931) |

### Where the audit was wrong this time

- It kept a coordinator away until its move was recorded, and failed another of the four meanwhile. The change
  rightly waited. It also waited for a verdict in the healthy job.
- `actions` and `closings` did not know that an unchanged script's `stop` is an `End`, which closes what is open.
- `status` wanted a step, but an unchanged script's first operations are moves, and until it steps the manual gives
  it `step_s` of stillness. The new half took the last steps of ranks that a plan had ended for a job that trains,
  and did not allow that only a record ends `starting`.
- `sit_outs` is looser. A joiner now sits out by design when another replica's leaving cuts its copy short.

### The record from real machines

`audit.remote` was run twice by the ledger's author, against coordinators on six machines with TLS and 13 losses of
power, one of them everywhere at once. The first run failed, and [its four bugs](changing-the-coordinators.md) were fixed in `0ee82db`. The second was judged
again from its raw history. Each of its 3,987 slots was read from at least five processes, and none forked. All five
final members held all 23,756 acknowledged events, nothing was acknowledged in the five outages, and all 50 faults
were answered within 12.6 s. It had two false stalls. It crossed only one trim, and no change met a loss of power.

### Reading the changed tests again

Every fault test and checker rule that changed since `903aec3` was read. Five were weaker without cause, and their
authors mended all five.

| Test | How |
|---|---|
| The fuzzer's dead agents | Each left a stand-in, so no run needed a proof by elimination. A third now leave none. With none at all, 1 of 1,000 runs had a late verdict |
| A dead GPU on a real host with no agent | It went for the same reason |
| The simulator's deadline | It forgave all the time before a replica's last restart, and not only the loading |
| Repeated passes | A survivor that was wrongly made to copy the state could repeat its passes unseen |
| The ledger's random runs | Those with no change of members also got 40 s more to recover |

## For 0.2.0

The checks were read against the brief and the rewritten manual. These had no check, and now have one.

| Promise | Check |
|---|---|
| A verdict comes with its evidence chain | `certificates` |
| A full restart is marked as one, and an unchanged script has no other kind | `escalation` |
| An unchanged script's old ranks do not go on. Such a script logs no epoch, so the old check could never fire for it | `fencing` |
| A removed spare gets no place until it is added again. Some episodes now remove one | `removals` |
| `quiet` and `unheard` are not said of a job that steps. The false stalls could otherwise have been mended by always saying `unheard` | `status`, `hearing` |

`sit_outs` has lost its excuse for joiners, since a joiner now stands by at a regroup.

Besides what [the manual lists](../docs/promises.md#the-audit), the audit does not see whether a survivor repeats a pass,
when a checkpoint was saved, whether retention keeps its hours, or whether `/healthz` fails in an outage. It requires
that a stalled job is not called `training`, but not that it is ever called `stalled`.

Every run is listed, with the product's commit. The machine had 32 cores.

| Commit | Seed | Clusters | Failures | Load | Found |
|---|---|---|---|---|---|
| `97ecf15` | 1 | The short run | 8 | About 85 | Nothing |
| `b835e53` | 339755393 | `one-spare`, `unchanged` | 261 | 53 to 137 | Nothing |
| `04b42e7` | 492797783 | All | 1,326 | 21 to 76 | Nothing |
| `4bedd21` | 7650335 | All | 1,336 | 29 to 119 | The absent host that was released |

### The run at `4bedd21`

This followed the last change to the product. Only the simulated storage stall and `train.sbatch` changed later. It has one violation, so it is not a pass: `aside` found that a host of the
unchanged script was absent and never returned. None of the seven earlier findings came back in either full run.

The host had been frozen, was named, and woke. The job stepped for 10.7 s, and then the same host logged a fatal error.
One record set it aside both as absent and as quarantined. The audit released it 0.6 s later, and it later held a place.
So no host was left aside. The check wants a `Return` for every absence, and does not know that a release ends one too.

The check now lets a release end an absence, if a quarantine was keeping that host out too. A second reader confirmed from
the history that the old check was wrong, and tried 20 doctored ledgers on both. The new one missed a quarantine that had
been cleared before the release, and that is mended. Judged again, both runs' histories have no violation, and the
exemption applies once. The run was not repeated.

The timeline does show a flaw. The freeze's verdict closed as replaced, and then as confirmed, although its root had moved
again. The likely cause is that closing it as resumed takes 4 s of calm, and the coordinators kept being killed in those 10.7 s.

| | `04b42e7` | `4bedd21` |
|---|---|---|
| Failures | 1,326 | 1,336 |
| of coordinators (with a torn, corrupt, old or empty disk) | 656 (214) | 672 (200) |
| of hosts, ranks and spares | 171 | 182 |
| of agents and their links | 499 | 482 |
| Coordinators added, moved and retired | 9, 22, 6 | 9, 23, 6 |
| Outages of the majority | 129 | 124 |
| Posted events acknowledged, and read back from every coordinator | 106,381 | 126,223 |
| Operators' requests committed | 21,211 | 22,460 |
| Verdicts replayed and verified (unattributed, each for an error that followed the job) | 123 (12) | 133 (11) |
| Longest wait for a verdict or a plan, outages included | 54.9 s | 51.2 s |
| Plans (full restarts) | 129 (29) | 140 (22) |
| Sit-outs | 56 | 55 |
| Confirmed reads of `status` amid steady steps (that said `unheard`) | 12,157 (615) | 15,783 (761) |
| **Violations** | **0** | **1** |

So about one such read in twenty says `unheard`. `hearing` allows that only from a coordinator whose confirmed answers
had a gap in the last 5 s.

### Reading the changed tests a third time

Every fault test, checker rule and simulated fault that changed since `8488738` was read. Three were weaker than
their cause needed, and their authors mended all three.

| Test | How | Outcome |
|---|---|---|
| Both sides of a mismatch may restart (`c557263`) | It excused the last visible replica in any plan, while any mismatch was active | Since `ea275f8`, the plan must answer an ambiguous mismatch that names it |
| The simulated operator (`b9034b5`) | Any three like failures excused a hold, whatever trained between them. One draw in 1,000 has this operator | Since `ea275f8`, they must come with no progress between |
| One rank that stirs ends no stall (`83707ca`) | Eleven of the old cases failed on the new code, eight by saying `training` in a stall | The product was mended in `bedb63e`. A second stir can still read as `training`, which has a test and is in the manual |

These are looser, or have another workload, for a cause that holds.

| Test | Change | Why it stands |
|---|---|---|
| Storage stalls (`34ec1d7`, `2e1a449`) | A job-wide stall was made to reach new hosts, and the scenario in which it did not was dropped | It no longer stands. The change broke a test of the injector, and the scenario passes without it, so both were put back |
| Blind hosts (`f2d6acb`, `6a87c92`) | Two scenarios accept an ambiguous verdict with a sound host in it, and one test expects that in place of an exact one | The old rule named only the sound host when a dead GPU was the witness. The manual gives the price |
| Standing by (`da27a2a`) | For one step after a regroup, a joiner may be missing from its view's members. A planted bug may also end in "parted ways" | The wider excuses for a joiner's sit-out are gone. Without the plant, the same 2,000 walks pass |
| No fence (`e9296ab`) | A straggler was added, so that the forged gradient reaches a sum | With the fence, the same faults break no check |
| Three checks that failed sound runs (`ea275f8`) | Adjoining stalls count as one, an answered check ends a wait, and steps are counted at their true length | Each goes by the simulator's own record, and has a scenario |
| A healing host that is unheard (`51c38c0`) | Its replica may be planned again | Only for stalled healing, and only if the plan replaces a host that has been unheard for the stall limit |
| The Slurm test's loss of power | A node's processes stop before they are killed | One could otherwise end the step on every node, which a loss of power cannot do. No assertion changed |
| The runbook's `recover` (`4b78add`) | Two coordinators are killed at one moment | Killed in turn, the first may be excused, and no `recover` is needed |
| A generated loop's exit (`277c767`) | An exit counts as the end only once the job has left the loop | Every exit must still come at a last step |
| Twins' gradients | They are compared bit for bit only within a lineage | Each lineage is still replayed by itself |
| The example's replay (`959d3b2`) | Double precision, and a lone replica dawdles until its twin is back | The bound fell from 1e-3 to 1e-8, and the rejoin must now come before the last step. A first stage is no longer killed in its reduction |
| The simulator's `status` check (`51ba6ab` to `1853a08`) | Four allowances, for fenced steps, a restart between two questions, and an unchanged script's guessed step | The check from before them also passes 118 fresh runs. The widest allows three guessed steps throughout a run with frequent pauses |
