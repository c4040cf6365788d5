# A standby and a global batch in the simulator

## The problem

A dead host left steps short of a replica for 107 s. A fixed global batch and a standby mend that on real PyTorch, but the main job runs only in the simulator, whose toy model tied each batch to a replica's number. Its checker could not have said whether a batch was trained once.

## Proving "exactly once"

| Option | Why not, or why |
|---|---|
| Send each of a share's 32 microbatches through the pipeline | Sixteen times the messages that the model needs, in a simulator that is already short of CPU |
| Have each replica report its share, and add those up | A replica can die between the vote and its report, with its gradient counted. And a report is only a claim |
| **Make the gradient linear in the share** | Chosen. It is the step's gradient times the sum of one random 44-bit weight for each batch. The recomputation takes only the step's number, and no members. A batch that is missing or doubled changes the state for good |

So a run with faults has the very states of one without, which a test compares through a kill, a freeze and a full restart. Planted bugs that drop a lost share, or deal a batch twice, fail `state`.

"Only the step in flight is long" was first to be checked by time. At 32 microbatches a longer step is 2% longer, which real processes cannot show. So a rank says when it has more than its usual share, and the check asks for a loss in that step.

Twins exchange shares in the first sum of each group. With all shares sent to all, that is 20 kB to each of 24,576 ranks, and 100 kB to each of 131,072. In the simulator shares go up the tree, its root deals, and only the changes come down.

A share of twice the usual size takes twice as many passes, and not passes twice as long. Otherwise the rule that drops a rank at four times its usual stillness would have seen what no real pipeline does.

## The same faults, each way

`benchmarks/standby_options.py`, in virtual time: eight replicas of four stages, 10 s steps, 40 s to start, and a dead GPU, a dead host and a hang. All three come early in a step, so no survivor waits for the sit-out.

| The job | Seconds lost: GPU, host, hang | Batches not trained |
|---|---|---|
| `step.batch`, no standby | 0.1, 0.1, 0.1 | 25 |
| `step.batch`, a shadow | 0.1, 0.1, 0.1 | 3 |
| 8 microbatches, no standby | 11.7, 18.8, 18.8 | 0 |
| 8 microbatches, all nine share | 3.7, 3.7, 3.7 | 0 |
| 8 microbatches, a shadow | 3.7, 3.7, 3.7 | 0 |
| 1 microbatch, no standby | 17.2, 31.1, 27.0 | 0 |
| 1 microbatch, a shadow | 9.9, 9.9, 9.9 | 0 |

The next table is arithmetic from those runs, for 24,576 GPUs and 32 microbatches. A second of the job is 6.8 GPU hours, and a replica's step 0.36. A replica is away for 8.3 steps on average, and its first step back is a check. Each way has the same 48 spares, which cost 384 GPU hours an hour whether they idle or stand by. Five faults an hour at 131,072 GPUs are 0.94 here.

| The job | GPU hours a fault | Repeated batches, an hour | An hour in all, spares counted |
|---|---|---|---|
| `step.batch`, no standby | 4.1 | 340 | 728 |
| `step.batch`, prepared successors | 3.2 | 340 | 727 |
| `step.batch`, a shadow | 1.2 | 0 | 385 |
| Global batch, no standby | 35 | 340 | 757 |
| Global batch, prepared successors | 31 | 340 | 753 |
| Global batch, sharing | 24 | 340 | 747 |
| Global batch, a shadow | 24 | 0 | 407 |

A pass is repeated at each patrol and after each checkpoint, which is 1.4% of the time. A shadow does both for nothing.

Prepared successors were an earlier design, which started a silent host's replacement during the wait for its verdict. Its own code, `bfe2d516`, ran the same job and faults, and dropped 5, 6 and 6 replica-steps, where today's with no standby drops 5, 10 and 10. It has no global batch in its simulator, so that row takes the same saving. They need 16 idle spares too, and can fail a sound host.

What we had guessed wrongly:

- **That the standby's gain is in the faults.** At this rate it saves 3 to 10 GPU hours an hour there. A shadow's free checks save 340. If its 16 hosts must be bought beyond the pool, they cost 128, which a shadow earns and a standby that shares does not.
- **That sharing is at least as good as shadowing.** It is only where it shortens the longest share, as 4+1 replicas do with 32 microbatches each. Among 193, the longest of 6,144 is still 32. So replicas now share only where that is quicker, and the row for all nine sharing was run before that change.
- **That a standby makes a global batch cheap.** Two thirds of the cost is the round that the lost share needs in the step in flight, and no standby removes that.

## Overlaps

`sim fuzz --mode standby` draws a second fault within two steps of a first, or as its replica rejoins: the standby fails, the original returns, too many fail, no quorum, a zombie, and wrong numbers. Of 872 seeds, one failed, for a reason that needs no standby: in a job of three hosts, with two lost, no witnesses were left to name the third within a minute.

Reading every use of the replica count found what the fuzzer had not. The coordinators took the lowest training replica for the checkpoints' writer, and wait for word of it before a full restart. With seats the writer can be any of the lowest `standby + 1`.

## Left

A slow shadow held every step until it was named. [A slow shadow](a-slow-shadow.md) has how that was mended.
