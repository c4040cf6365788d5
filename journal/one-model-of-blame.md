# One model of blame

## The problem

The live rules had grown one condition for each failing seed: 20 rules, in which about one fresh run
in a hundred still failed. On 450 seeds from 55512000, seven runs failed. Verdicts took up to 99 s,
and two dead paths were blamed on one end. A hang behind a dead agent named three hosts, or none.

Reading the rules showed where the conditions came from. A bundle was one moment's picture, and two
things kept destroying the picture before the stall limit: a sit-out ended the waits that pointed at
the root, and a host that went silent took its last report with it. Each rule worked round that in its
own way, with pinned bundles, `view_age_s` arithmetic and second-guessing of probes.

## What was built

Four ideas, each in one place: facts over intervals, obligations, controls and circles. The proofs
are written in those terms, and a verifier that shares no code with them checks each one.
docs/attribution.md has the result. When a seed failed, the question was which fact was missing.

| Symptom | The missing fact |
|---|---|
| A hang was forgotten when its agent died. A dead port was timed afresh when the management network went too | A silent host's last report holds until something shows otherwise (`Silence.idle_s`, `unplugged_s`) |
| A segmentation fault on every host named them all | How long a death has been known (`Bundle.ended_s`), so that it can wait a moment for company |
| A hang behind a dead agent took 75 to 111 s with long steps | When a waiter last met the ranks that it waits on (`Position.apart_s`) |
| A replacement that no twin could answer was named as hung | Its wait for a twin was not published. It is now a `check` like any other |
| A rank was named as it came out of a shared pause | A joiner has not run the step, so it is no control (`Position.joining`). A pause says whether it was between steps |
| A second fault waited until the first had its plan | Trouble in a replica that sits out cannot hold up the others (circles) |
| A host with no agent looked like a path that healed every second | Linux refuses one probe a second. The simulator now does too |

Pinned bundles went, since waits inside a replica now live through views. So did the agent's last ping
before the limit: a cut is timed to its last ping instead, which costs up to 0.5 s.

The code is not much shorter. The gain is that a fact is worked out once, and that nothing can be
proposed without a proof.

## Options that were not taken

- **Ages extended on the coordinator's clock**, from a report's arrival to the latest heartbeat. It
  would save the requests for fresh ages. But a coordinator that thaws reads old heartbeats as new,
  and would count its own pause against a host. Ages stay first-hand.
- **Agents that probe whomever they wait on, unasked.** It would time every cut by probes alone. With
  long steps ranks wait for most of each step, so it doubles the messages of a healthy job, and an
  unchanged script does not say whom in a group of 192 it lacks.
- **Telling two hosts with no agent apart by `awaits`.** It is right for a group that exchanges all to
  all, and blames the innocent root of a tree. Real PyTorch does not report it at all. The verdict
  stays ambiguous, and that is most of what is not exact.

## Wrong guesses

- A host that is cut off from the coordinators was at first treated like one with no agent. Its
  relayed reports lapse now and then, and in each lapse it was named. Only a refusal, or ranks that
  served on, show that an agent is down.
- I took a failed wait on one unseen host for a sign that this host had died first. A victim closes
  its connections too, so it names the victim as readily. Reverted.
- Naming a host whose dead agent had not started its ranks gave more plans than waiting for it did.
  It stays a lead, and the verdict without a root mentions it.
- A shared pause was at first reduced by a whole step. With 45 s steps, a rank that left a 200 s
  checkpoint 6 s after its twins was named. The reduction is now at most three quarters of the limit.
- Hosts that stop at different points were each traced by themselves. With 3,056 of them that took
  3.3 s at 24,576 ranks, and did not end in 90 s at 131,072. Over 64 now have one cause: 0.07 and 0.43 s.

## Speed

CPU time of one judgement with every rank reported, one run each, on a shared machine.

| Bundle | 24,576 ranks | 131,072 ranks |
|---|---|---|
| One hang | 0.03 s | 0.29 s |
| A storage stall | 0.05 s | 0.36 s |
| Every first stage waits for its loader | 0.27 s | 2.0 s |
| A dead host, a dead rack | 0.05 s, 0.18 s | 0.29 s, 0.54 s |

`bench rules`, five runs each beside the old rules: 48 against 52 ms, and 267 against 199 ms, with
the verifier included.

## Older bundles

Bundles were drawn with the code of `c923868` and `714818e`, in both fuzz modes, and replayed. At
first 19 of 523 differed, nearly all dead paths: those releases asked fewer questions, and judged at
the instant that their own limit passed. `Facts.is_older` now reads them so. Of 826 in the end, 8 differ. Four had named a
lone replica's first stage in a loader pause, which was that release's known wrong answer, and now name
nobody. Two had no root, and now name the host that was away. One dead path, timed then by a wait that
is much older than its probes, and one job-wide stall now give no verdict.

## Batches

Every batch is here, in order. Each used seeds that no fix had seen. Other parts changed between
them, and many failed runs were not about blame.

| State | Mode | Runs | Failed | Not exact | Innocent | Late |
|---|---|---|---|---|---|---|
| The old rules | attribution | 450 | 7 | 3 | 0 | 4 |
| First draft, sitting out off | attribution | 149 | 0 | 0 | 0 | 0 |
| The same; cut short, so the count is not known | attribution | | 14 | 11 | 3 | |
| With sitting out by heartbeats; cut short too | attribution | | 20 | 7 | 4 | |
| The same | everything | 510 | 1 | | 0 | |
| With the new step driver, and a wrong guess of the step | attribution | 1,684 | 93 | 25 | 4 | 13 |
| The same | everything | 454 | 17 | | 4 | |
| After those fixes | attribution | 198 | 6 | 3 | 0 | 3 |
| With slow hosts | attribution | 3,983 | 39 | 16 | 7 | 8 |
| The same | everything | 1,239 | 21 | | 4 | |
| The same | healthy, outage | 175, 28 | 0 | | 0 | |
| After each round of fixes | attribution | 324, 387, 583 | 2, 3, 4 | 1, 2, 3 | 1, 1, 0 | 1, 1, 2 |
| The same | everything | 182 | 2 | | 1 | |
| `44d4614`, from seed 61000000 | attribution | 29,995 | 171 | 100 | 19 | 73 |
| `44d4614`, from seed 62000000 | everything | 29,990 | 168 | | 34 | |
| `b109a05`, from seed 63000000 | attribution | 29,998 | 119 | 54 | 19 | 27 |

Runs that took over 25 to 120 s of real time were stopped. They count as failed in the small batches,
and are left out of the three large ones: 5, 10 and 2 runs. In `everything` the deadline is not
enforced, and 2,472 of its 111,588 faults missed it. Many of those are second faults that a restart
hides, but they have not been read.

A third of the first large batch's inexact answers had one cause. A twin on a host where something has
crashed was no control, and where a host serves two replicas the only twin is on that very host.

What was left seemed to have one shape, a host with no agent. [The next round](the-last-wrong-verdicts.md)
found that this was true of a third of it, and has the later batches.

## The rules in 0.4.0

The [manual](../docs/attribution.md) gives what a user needs. These are the details that it leaves out.

### The model

No cause is found by timestamp: clocks differ by more than a fault takes to spread, and a time-out carries no logical clock.

**Facts hold over intervals** (`facts.py`, `reach.py`). One monotonic clock measures how long a rank has been still, a probe has failed, or a host has not been heard. A report counts only while its host's heartbeats show that it is the latest.

**A host speaks for its own ranks** (`reach.py`). From outside, a hung rank looks like a waiter. So when a host's reports do not arrive, three other hosts ask it over the training network. If its agent is down or stalled, a stand-in process answers. Only a host that is up and says nothing is judged from outside, and by the operations that its last report had finished.

**Every wait is an obligation** (`graph.py`). A rank waits in its oldest pending operation, and the members that have not reached that operation owe it. Enqueueing is not reaching, because a CPU runs ahead of a dead GPU. The survivors count as waiting on a replica that sits out. The suspects are where obligations end: a rank that waits on nobody or that nobody reports, an operation that all members have reached, or a cycle.

**A control shows what a suspect should have done** (`controls.py`). A control is a rank that ran the same code and got past the same point. The best is a twin, and the next best is a member of the collective that the suspect owes. For a rank that the kernel has suspended, any rank that runs will do. Time that the control also lost there does not count against the suspect. No control convicts a stall of a whole group on several hosts, of over a quarter of the job's hosts, or of over 64, since such a stall has one shared cause. In a small job that takes four hosts, or three that are most of it.

**Trouble holds up only those that wait with it** (`case.py`). The replicas that train are judged together, and each replica that is out of the view is judged apart. A proof by elimination needs its part of the job to have no other suspect, though a host that fell silent later does not excuse a rank that is stuck in an operation. A proof from the root's own facts always holds.

**Not seeing is not evidence** (`results.py`). A missing report, a failed look-up and a path that nobody probed prove nothing. What a still rank waits on can clear its host, and never convicts it.

### The proofs

| Shape and file | What must hold | Rules |
|---|---|---|
| `record`, `records.py` | The host has a fatal record that convicts, or lost ranks in a reboot. Or a process died, and most of its twins did not die alike. An exception also needs a control, or a twin that lives on at that point for the stall limit | `fatal_record`, `own_exception` |
| `stall`, `stalls.py` | A rank made no move for the stall limit while it waited on nobody, something waits on it, and a control got past that point. It did not wait for a file, a key or its data loader, or poll, in that time. A wait for a file counts only if storage has not answered on its host for 10 s, and has on three others (`mounts.py`). A port that was down by the time it stopped is named as the cause | `hang`, `stuck_mount`, `port_down` |
| `stall`, `elimination.py` | Every member reached an operation and all their paths answer, but some did not finish it within the stall limit. Their reports must follow their peers' last move, and their wait outlast those peers' pauses. Over RDMA no counter would show a dropped flow, so every member's host is a candidate. If they are over 16, or an elastic job's twins, the stuck host is only a lead | `stuck_in_operation` |
| `spin`, `spinners.py` | As `stall`, but the rank spins or waits for its device, and another host had stopped by then, in its replica or anywhere in an unchanged script. It may be waiting in a custom kernel, so it is a lead, and at the stall limit both are candidates | `spinning` |
| `unseen_stall`, `unseen.py` | All waiting ends, over open paths, at a host that is up but has said nothing for 4 s. A waiter has lost its connection or waited for the stall limit | `unseen_root` |
| `main_stall`, `threads.py` | Ranks gave up on an operation that one host alone never entered. Its rank's main thread made no move for the stall limit, while another thread did | `hang` |
| `dormant`, `dormancy.py` | A rank's main thread has been still for 50 s, beside a busy thread or in an allowance that its script did not declare, and has not run. Beside a thread, it may also have spun. No other host is so, and a peer waits for it or a twin has got further. Its plan waits for the allowance or the time-out | `hang` |
| `past_stall`, `stalls.py` | Ranks gave up, and a host reports that it was paused, hung or unplugged for longer than the time-out. For a pause, probes must have missed its kernel too. Or else peers timed out in an operation with it, all waiting has been followed to its end, and no other host has had any trouble | `ended_outage` |
| `unreachable`, `ports.py`, `silence.py` | The job needs a host. For the stall limit its port has been down, or two sound hosts have failed to reach it and none has succeeded. Hosts that cannot reach each other, or only just can, are no witnesses. Unless probes of it fail, a port that is down is not enough: one of its operations must have stood for as long, with every member shown to have reached it and none off the network. A host with a port down is a witness only if some probe to or from it passes | `port_down`, `silent_host`, `unreachable_host` |
| `island`, `cuts.py`, `sides.py` | For the stall limit, a minority of hosts have reached each other and no others. Most hosts are shown to reach each other, or the job trains on without these | `cut_off` |
| `path`, `cuts.py` | No probe or traffic passes between two hosts for the stall limit, though both answer others. Or probes pass, and nothing that the ranks send is acknowledged. Both ends are named, as ambiguous | `dead_path` |
| `paths`, `cuts.py` | Probes pass, but the job's connections between one host and several others are stuck, one for the stall limit. None of those others has another stuck path | `dead_paths` |
| `disagreement`, `disagreements.py` | Members entered different operations, or ranks wait on each other. The odd one out is named, unless a bare majority is in an operation that is new to it. Even then it is named if this job has already found that host the odd one, or that rank, which has not trained since | `mismatch`, `wait_cycle` |
| `laggard`, `laggards.py` | A host is slow or flaky | `slow_host`, `flaky_host` |
| `comparison`, `comparisons.py` | A replica has lost comparisons with its twins | `wrong_numbers` |

A host that seems cut off also probes its rack, or every host in a job of up to 32, so that all of its side is named.

A proof that leaves several candidates is ambiguous, and one that leaves over 16 is unattributed. Independent roots each get a finding. Symptoms, corrected errors and lost heartbeats never convict, and brief flaps only if they repeat. These findings name nobody:

| Rule | When |
|---|---|
| `shared_exception` | Processes died alike on several hosts, with most of their twins. Death by a signal takes three hosts |
| `untried_exception` | A rank raised, and no control can reach that point |
| `linked_error` | Ranks died of another host's dead GPU, after its plan |
| `recurring_error` | A failure has followed the job to another host |
| `mute_host` | A host's ranks have yet to train, and only its kernel has answered for the stall limit. Its stand-in has no real-time priority, so it may be frozen or only short of CPU |
| `stuck_alike`, `healing_stalled` | Ranks stopped together for the stall limit, with no control |
| `blocked` | A rank would be named for a hang, but it waits for a file, a key of the store or its data loader, or it polls, runs an event loop or joins a thread. The summary has the path or key. Or ranks wait on each other, one of them in a second thread. Its replica restarts at the time-out |
| `no_storage` | In an undeclared allowance, ranks have slept for 50 s on a path for which storage does not answer. No plan comes sooner for it |
| `split_network` | The job trains on one side of a cut, and the other side is no minority. It gets no plan |
| `gave_up` | Ranks gave up on an operation, and no cause remains |
| `no_root` | A stall has come to its deadline with nothing proved. Or an unchanged script's ranks have ended as victims |

### The certificate

Each finding has a `proof`: its `shape`, `window_s`, the `limit_s` that it had to last, its `events`, a `waiter` and a `control`. Its `chain` says the same in words, with any exception that a live root has raised since its last move, and its Python stack if the agent may read it. `verifier/` imports no rule. Before a verdict is proposed, and again on `replay`, it checks what its shape and its claim need, that each cited report is its host's latest, that each wait in the chain is in a report, and that no explained symptom came before the window. Another host may be at fault too.

A verdict never changes. Later evidence can give a new one that `refines` it, as when a fatal record follows a kill on the same host. A fatal record's verdict comes before anyone has waited, so a follow-up record adds the waits and accounts for the storm.
