# The passes of the checks

## The problem

A patrol held its step for two more passes, and so did the step after each checkpoint. At the defaults that is 0.83% and 2.0% of a job's time, so a job with no fault could not pass 97.2% goodput. We had counted only the first. The second showed when the simulator was charged for it, and it is also why a checkpoint's writer seemed to wait for its twins.

Each was two passes because inputs are lent after a replica's own passes. The repeat then drops that attempt, and the script must run its own batch again to reach `reduce()`.

## Patrols

| Option | Extra passes | Why not, or why |
|---|---|---|
| Commit the repeat, with the own gradient kept aside | 1 | Reasoned only. The script's `loss` after the block would be another batch's, and it needs a copy of the gradient |
| Lend at the step's top | 1 | Reasoned only. It is an exchange outside the driver, which a regroup would have to abort |
| **All first run one control batch** | 1 | Chosen. Its number, random state and own state follow from the job's state, so nothing is lent and no vote is added |
| A control of one microbatch | 0.03, or 0.34 in 16 stages | It tries a 32nd as much work, and a healthy job would meet a short round that it otherwise sees only in faults |
| **A shadow** | 0 | Chosen where there is one, and it draws as its principal does |

A control that differs is tested as any batch is, so shakes, tries and slips are as before. Each result is held against one that most agree with, and not against all. A stream's items cannot be worked out, so such a loop still takes two passes.

The control's own state first came from the lowest replica. One that had never counted has none on record, so each twin would have used its own generator, and all would have differed. It now comes from a replica that counted in the last step.

We also first took the state's digest at the step's top, to see whether the control's attempt had moved it. That would have refused, at its first patrol, every script that sets its rate at the top of its block. No test had one, and reading found it. The digest is now taken after the control's passes, and a difference only has the replica run its own batch again, since a block may also set tracked state from its random numbers.

## The record beside a checkpoint

A restart is refused if it does not repeat a recorded gradient. So a twin confirms that gradient first, or one slip would end a sound job.

| Option | Extra passes | Why not, or why |
|---|---|---|
| Two unconfirmed records, refusing only if both differ | 0 | Built, tested and taken out. Lost state that only one of the two batches shows looks like a slip, and such a restart, which had been refused, would have trained on |
| The same, refusing if either differs | 0 | A slip ends a sound job again |
| All run a control, which is also the patrol | 1, and no patrols | A script that steps a scheduler before `reduce()` at a round step would do so twice in every replica, and be refused after training soundly |
| **Two replicas run a control** | 1 | Chosen, from five replicas on, where the rest outvote and heal such a pair |
| **Record the batch that a shadow has just matched** | 0 | Chosen where there is one |

| Share of a job's time, counted in passes | Patrols | Checkpoints | Both |
|---|---|---|---|
| Before, and still with a stream | 0.83% | 2.0% | 2.8% |
| With controls | 0.42% | 1.0% | 1.4% |
| With a shadow | 0 | 0 | 0 |

`tests/pytorch/test_patrols.py` and `test_standby.py` count the passes on real processes.

## A shadow that differs

Nothing is lent to a shadow, so unseeded dropout makes it differ, and the prototype named a sound host for that. We thought of comparing digests of random states. It is simpler to let a difference prove nothing: it asks for a test on lent inputs, and if that explains nothing, shadows are ignored until a patrol sees one match. Calibration does the same for free.

We wanted a wrong shadow to hold up nobody. But "the shadow differs from everyone" leaves the same evidence as "everyone has begun to differ from everyone", until two seated replicas compute one batch. Putting the test off by a step saves nothing, since every branch then needs it, and a wrong principal's gradient would have counted. So the first difference is tested, in three passes. The tries that would follow are replaced by the shadow's next six steps. Shakes are left out only in 32 bits on a host and beyond 3%, where sound kernels were at most 1.8% apart. With a 5% error, that step took 4.1 s in place of 13.4.

## A checkpoint's stall

`experiments/checkpoints/stall.py`: four replicas, 302 MB, one core each, 0.34 s steps, two alternating runs of four checkpoints. The writer's CPU seconds:

| Part | Before | With a kept buffer |
|---|---|---|
| Copying the state, the mean of four | 0.20 | 0.11, or about 0.08 after the first |
| Writing it, on the same core | 0.20 | 0.20 |
| Two digests of the state | 0.09 | 0.09 |
| Finiteness, and the digest for twins | 0.10 | 0.10 |
| The whole stall | 0.92 to 1.34 | 0.79 to 1.26 |

The rest, about 0.4 s, is the twin's repeat, since four replicas are too few for a pair. The target of 0.1 s needs a shadow or no confirmation, and each replica writing a slice. Neither slices nor one digest for both uses is built. The buffer is pinned for a GPU, which has not been run on one.

## Trust across a full restart

An outside test found that a spare with a 5% error trained unnoticed if it got its place in a full restart: 30 of 30 steps, with no verdict. A restarted job calibrated as a new one does, where a replica that stands out may do so by design. The job's state now keeps whether twins had matched, so such a replica loses as it would have before the restart. Two replicas have no majority. There, one that misses the checkpoint's confirmed record counts as a new process, which must match its twin or end. A rerun may be of another script, and still begins with no trust.
