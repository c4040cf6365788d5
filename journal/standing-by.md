# A joiner stands by at a regroup

## The problem

A replica that lacks the state copies it, and then runs the step from its top. If that begins in
mid-step, everyone waits for as much of the step as had gone by. A regroup can come at any time, so
the coordinators sat out any joiner that a regroup found with no state, and admitted it again. That
had two faults.

- Five sound joiners sat out in the run of thirty faults. After a dead GPU that was a second regroup too.
- It went by who had been admitted at a boundary. Seed 92000013 of `harmless` had two replicas come
  back *at once*, on heartbeats that said that they had missed no step. The regroup that dropped them had
  just decided one. They copied, and began the step. A third replica's return then cut their copy
  short. They ran their passes to the end, copied again, and ran them again. All lost 10.04 s.

I had expected a race in the rules of sitting out. Printing each regroup's claims showed that the
ranks knew exactly who lacked the state, and that the coordinators were guessing at it.

## The options

| Option | Why it lost, or won |
|---|---|
| Count replicas that came back at once as joiners too | A heartbeat cannot tell one that copies from one that only regroups. And sound joiners would still sit out |
| Have the fold keep a pending admission pending | It cannot know whether the members have entered it yet, and old ledgers' views would change |
| Let a copy outlive its group | It covers 0.9 s of a window that is a step long, and none of that if a donor is the one that left |
| The settlement decides: a stale member only votes, and copies once that vote has passed | Taken. It needs no record, no message and no change to a shell |

A replica that *stands by* is in the vote's tree, so it learns of the boundary as everyone does. It is
not in the group across replicas, which the rest form again without it, a few milliseconds after they
began to form it with it. A joiner that was only waiting for its boundary loses nothing. One whose copy
had begun misses that one step. The rule in the coordinators is gone, and so is the checker's excuse for it.

Seed 92000013 now loses 0.12 s there. The check of a step's members allows one thing more: the first step
after a regroup may lack a replica that has not trained since it was admitted.

The exhaustive model found one fault in the first version, with two changes of view. A replica stood
by for a job that had left its last loop, so no vote ever came. It now does so only if the job has
reduced since it last left a loop. That is a planted bug in the tests.

Of 300 drawn runs with a second and third fault aimed at a rejoin, 149 had a replica stand by. One failed,
and its draw was wrong: the only holder hung, and the run ended before the time-out for which that waits.

## Coming back at once, when all already wait

"If it is ready, nobody waits for it" was wrong. A replica that is ready has ended its passes, so as a
rule its twins have too, and they are forming the group without it. Its return made them begin again.
These are 200 stops of 0.7 to 3.2 s near the end of a 10 s step, with four replicas. In 149 the replica sat out.

| A ready replica comes back | Later than waiting: mean, worst | Replica-steps dropped | Runs that fail `harm` |
|---|---|---|---|
| Always at once | -0.37 s, 0.97 s | 1.26 | 14 |
| At once only while some member computes (taken) | -0.45 s, 1.02 s | 1.44 | 3 |

For a job of four replicas that is a poor trade in samples, and for one of 192 a good one. We go by the
survivors' time.

The three that remain ended within 0.2 s of the drop. The group must form, the reduction must run
again, and the replica later copies the weights: 1.06 s in all, where the fuzzer allows 0.82. We left the
allowance as it is, so such runs fail: 5 of 160 that were drawn to put short stops at a step's end. In one,
that delay ran the step into a second fault, and it cost 4.7 s.

The one cure is to form the new group before the old is given up. On NCCL the old group then has a
kernel that waits for the stopped rank, and making a communicator beside such a kernel may wait for it.
We had no GPU on which to try that, so it is not built.

## Three other sound replicas that sat out

| Seen | Cause | Cure |
|---|---|---|
| By the outside check: still for 2.5 s, just after an outage in which all had waited for a dead rank | A real rank sums buckets during its backward pass, so its group can fail before it offers. It then waited with no operation pending, and looked idle. A failed rank has no history, and 2.5 s is just the limit for that at those timings. The simulated rank cannot fail so early | A rank with a failed group shows the sum that it could not begin |
| A joiner, 24 ms after its admission, as one with which the group does not form | The others' wait was for an earlier group | The wait counts only once they have let it in |
| With no fault, in the first or second step, when a pass is a whole uneven step | The limit was four times one sample. With a spread of 0.35, that fails once in 400 | It is twice as wide after one step, and 1.5 times after two |

The first was worked out from the code and that figure, since the run's files were gone. On real PyTorch,
with the coordinator suspended and a twin killed before the backward pass, the rank showed no pending
operation before the cure, and its sum after it. The sit-out itself needs a race, and did not come in that one run.

## The wait for a joiner's weights is still there

It is 0.12 s of each mean, and without it all three would meet their targets.
[The joiner's first step](the-joiners-first-step.md) has the earlier options. These are the new ones.

| Option | Would gain | Why it lost |
|---|---|---|
| Survivors reduce to the joiner while it still computes. It adds its gradient and broadcasts | All of it on paper, since half of a reduction takes as long as the weights | It gained nothing on Gloo, below. A real rank also hides its reduction behind its backward pass, so only the simulator would have shown the gain |
| The joiner runs the step late, and gives zeros to the sum from another thread | All of it, while the reduction is not hidden | The attempt must be `committed`, though its batch does not count. It also drops a replica-step, which is more than the wait costs a job of under 84 replicas |
| The joiner copies a step early, and applies the next sum in a second warm-up | All of it, if the digests then agree | Lines under `if step.committed:` would not run. It drops a replica-step too, so 192 replicas gain 0.07 s of training |
| Each weight waits at its first use, by a subclass of `Parameter` | All but one layer | A view made earlier, a CUDA graph or a C++ extension reads it torn, and no digest sees a gradient |
| Send only the bytes that differ from a copy made a step early | Half, by a guess | All three means would still miss |

`python -m experiments.policies.late_joiner` times the first, with 128 MiB over loopback. These are the
medians of 11 alternating rounds, and the least in brackets. The machine was overloaded, so only the order counts.

| Ranks | The joiner is late by | With nobody late | The usual all-reduce | Through the joiner |
|---|---|---|---|---|
| 2 | 0.05 s | 0.34 (0.18) s | 0.36 (0.29) s | 0.53 (0.36) s |
| 4 | 0.12 s | 0.76 (0.46) s | 0.86 (0.67) s | 0.88 (0.69) s |
| 6 | 0.08 s | 1.10 (0.73) s | 0.99 (0.83) s | 1.11 (0.89) s |

It is worth trying on NCCL, whose reduce and broadcast each cost half an all-reduce.
