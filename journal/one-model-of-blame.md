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
