# Survivors never redo a step

## The problem

Every new view interrupted every rank, so 191 sound replicas threw away the step in hand at each
fault. With 10 s steps that was 5.1 s on average for a dead GPU, and nearly all of the lost time. It
also made a sit-out cost more than a short pause. The simulated and the PyTorch rank each had their
own loop over the protocol, and the two already differed: only the real one ever kept a gradient, and
only the real one paid for a rendezvous.

## Never interrupt the training thread

| Option | Why it lost, or won |
|---|---|
| Interrupt, and keep the gradient where the passes had ended | What the PyTorch rank did. It helps only in the last few percent of a step |
| Put the regroup off until the step's end | A pipeline deadlocks if one stage missed the last vote's result, and the group's 0.7 s is paid in full |
| Interrupt only the replica that sits out | Its own collectives are plain `torch.distributed`, which cannot be interrupted |
| Interrupt nobody: all else runs in the background, and the script waits only in `reduce()` | Taken |

I expected a replica that sits out to need an interruption, and it turned out simpler without. It runs
on to its offer and waits there. That point is the only one at which its state may be overwritten, it
proves that the replica's own paths work, and a new process reaches it by its warm-up. So *ready* has
one meaning for both, and the follower, the donor's buffer of updates and their time-outs all went.

The price is that a replica's ranks must always get the same answer at the same offer. One stage may
have heard a vote that another missed just as the replica was dropped, so a replica that is out
regroups among its own ranks.

## Rejoining with no replay

The loop steps its own optimizer, so a joiner cannot replay buffered updates.

| Option | Survivors' pause | Why it lost, or won |
|---|---|---|
| Copy before admission, and replay | None | Needs an optimizer that firstfault steps |
| Copy before admission, within one step, and ask again if the donor moved on | None | The state is out of date at every boundary, so it never ends |
| Admit, copy, then compute | The copy: 0.9 s at the brief's size | Nine times the target for a whole fault's mean |
| Admit, copy while the rest compute, and take their sum with zeros | None, if the copy is shorter than the passes | Taken. It drops one more replica-step |

I first planned a seal from the donor, to say that no optimizer step had overlapped the copy. It is
needless. The donor cannot decide a step without the joiner's vote unless the joiner has been dropped,
and then the job has moved past the torn state for good. The model tears such copies, and none is used.

The taken option had a weakness that the simulator could not show. The part of the block before
`reduce()` ran for another step, so a loop that picks its optimizer there by step number applies the
sum wrongly. [It has been replaced](the-joiners-first-step.md), and the figures below leave out the
0.12 s that a rejoin now costs.

## Who gets the next batch

Two stages of one replica may begin a step in different views, since neither is interrupted. So
nothing in a step may depend on the current view. Batches are dealt to the replicas that took part in
the step before, which all ranks agree on. That a joiner counts from the step after falls out of it.

## Coming back at once

A replica that misses a step loses three: that one, the one that admits it, and the one in which it
copies. With two replicas and a 6 s freeze, that is worse than waiting. So one that has missed no step
is admitted by a view that takes effect at once, and its gradient counts. The others then wait for it,
which with 191 of them costs far more than three replica-steps, so `recovery/sit_out/comebacks.py` compares
the two costs.

## What the model found

The model now drives the production driver with its own messages, so it is slower: about 5,000 states a
second, and two stages with two changes are out of reach. The exhaustive sizes passed at once. Random
walks of two stages with up to eight changes then found, each within 3,000 walks:

| Found | Cause | Cure |
|---|---|---|
| A fork | A rank skipped its own sitting out, entered the view that took it back, and still said that it trained. The coordinators then fenced the only replica that had the last step | A rank that has skipped a view says so only after a regroup |
| A stranded job | One rank of a returning replica heard the settlement and said that the replica held the state, while another had not | The replica says so only after a reduction among its own ranks |
| A stranded job | One rank of a joiner decided the round that aligns twins, and its sibling only held it | That round ends no attempt, so each rank may decide it alone |

Working through the last showed a fourth on paper: "some rank is fresh, so the others begin again" also
matched a replica in which one rank had begun from a checkpoint and another had copied. The settlement
now names the replicas that begin again.

A review then asked for a control beside a planted bug: the same three replicas and three changes, with
nothing planted. It forked. A rank slept through its sitting out and its admission, while the regroup
that dropped it was seen through by one rank alone, which decided the step and was then replaced. No
survivor had completed that regroup, so the sleeper had a say, and the step was discarded. The earlier
protocol had the same rule, and its test had no control either. The coordinators never admit a replica
that has not heard that it is out, but safety should not rest on that. My first cure had each claim say
who was out of the regroups that its rank had entered. That forked too, with an admission at once: one
settlement knew of the exclusion and a later one did not, so they decided differently. What a rank's say
rests on must be the same in every settlement. So the view itself now says when each replica was last
admitted, and a rank works out its own exclusion. That also replaced the cure in the table's first row.

## An overlap that hid lost time

The simulated rank let a wait of up to 0.75 s overlap its next pass, across the step's end too. With a
redone step that was noise. Now it would have hidden most of a fault's cost, so a step begins when the
last has ended. Steps therefore take `step_s` and the delay of their last messages.

## What it gains, and the limit

Let a fault's replica be dropped after `d`, and let `w = d + form + reduce`. A fault at a random point
of a step of length `T` costs the survivors `w` at worst, and `w² / 2T` on average. With `form` at 0.7 s,
`reduce` at 0.24 s and 10 s steps:

| Fault | Before: mean, p99 | Now: mean, worst | Dropped after | The formula at that mean `d`: mean, worst |
|---|---|---|---|---|
| A dead GPU | 5.1 s, 10.0 s | 0.05 s, 0.90 s | 0.05 s | 0.05 s, 0.99 s |
| A dead host | 7.8 s, 12.1 s | 0.44 s, 2.21 s | 2.3 s on average | 0.53 s, 3.3 s |
| A dead port | The same | 0.39 s, 1.96 s | 2.0 s on average | 0.43 s, 2.9 s |
| A hang | 6.6 s, 11.1 s | 0.42 s, 2.51 s | 2.3 s on average | 0.52 s, 3.2 s |

These are 100 faults a class (60 hangs) in virtual time, spread evenly over a step, by
`experiments/policies/lost_time.py`. The earlier figures had 20 a class, and an older rule for who sits
out. With 32 real processes on a shared machine, 8 dead GPUs cost 0.08 s on average and 0.24 s at worst.
So the ranks' side is at its limit, and what is left is `d`, which is for `late-is-not-stopped.md`.
A mean of 0.3 s needs `d` under 1.5 s.

Per rank and step, the new simulated rank sends 8% more messages and takes about 25% more CPU (640
ranks in virtual time, one run each, on a shared machine). The messages are a sum within the replica
that ends the last pass, which keeps an operation in every pass.
