# Finding wrong numbers by repeating a batch

## The problem

One process's NaN, or a gradient 2^40 times too large, was averaged into every replica and saved, and the job exited 0. Twins' digests agreed, since all had applied the same sum. A replacement that lacked some untracked setting was just as invisible. Both need the same thing: a second opinion on one batch.

## Who runs a repeat

| Option | Outcome |
|---|---|
| Run the repeat inside `reduce()`, by a callback that the script gives | Every script would need a new function |
| Drop the attempt, repeat, and commit in the repeat's own block with the kept sum | One extra pass. But the lines after `reduce()` would see another batch's loss and `step.batch` |
| Drop the attempt, repeat, and run the own batch again | Chosen. Two extra passes, and the block that commits is an ordinary one. The suspect's second result comes free |

So a patrol costs 0.8% and not the 0.4% that one pass would.

## Where the twins meet

I first had a rank fetch its neighbour's inputs by a message at the top of the step, with no part for the driver. That was dropped before it ran: a rank that waits there has no pending operation, so a neighbour's long evaluation would have got the waiter named. All traffic between replicas now happens inside a reduction, which is abortable and which attribution already understands.

The driver knows only a `Doubt`, which grows by union on the vote: repeats to run, replicas to leave out, sums to make again. A step is held exactly when some rank adds to it. Calibration, the patrol, the test and a failed witness's second opinion are all lists of repeats, chosen by a pure function of the twins' reports (`rank/numbers/review.py`).

The trap was the regroup. It decides a step when all survivors hold the same sum, with no vote. If the flag rode only on the vote, the suspect's death would have let its NaN through. So the measures ride on the twins' reports, every twin of that shard finds the same doubt, and none of them counts as prepared. The exhaustive model finds the poisoned step when that rule is taken out. A held step is summed again in the same group. That needed a sum's tag to name its vote and not its group, and saves forming a communicator.

## What replaces a wrong gradient

| Option | Outcome |
|---|---|
| Leave the replica out | Loses the batch, and changes the run |
| The twin adds its result to its own gradient | Right, but rounds otherwise |
| The twin sends its result to the suspect, which offers it | Chosen. The weights are bit for bit those of a sound run, and the screen sees the result once more |

Its buffers and shared metrics go along, or a NaN loss would still reach `step.shared`.

## A NaN that cannot be tested

Beside a bare loader no batch can be repeated. I first left the NaN's replica out. The generated loops then showed the harm: those that skip their own overflowing steps trained on the other replicas' batches, where DDP trains on none. Applying the NaN as DDP would is the other extreme, and ends the job of every loop that does not skip. Now the step is summed both ways. The script is shown DDP's mean, and an optimizer that is about to apply a NaN gets the other one. Skipping that update would spare it the missing clip, but `step.batches` could then say nothing true.

## A replica that is left alone

Of 180 simulated runs that mixed wrong numbers with a second fault, 17 ended with a wrong state. All had two replicas, and in 16 the sound one was lost, after which the broken one trained on unchecked. A rank that has just lost a test now ends when it finds itself alone, which mended 6 of them by a rollback. In the other 10 the twin was gone before any test had ended, and nothing tells that error from a bad batch.

## The witness

Letting a joiner compute its own batch, and then holding the step for a look, is the simplest form. It would stop every survivor for two passes at each rejoin, so it is only the fallback, for when the lender has died. As a rule the lender's inputs travel with its share of the copy, and the joiner repeats them beside it. That needed one donor replica that is common to all the joiner's ranks. Making the first donor the same for every stage changed which host many simulated scenarios hit, so the common one is now only added where it is missing.

A failed witness is an ordinary exception, and the existing rule for errors that follow a rank moves it, clears the hosts and parks it. At first it restarted 13 times and never parked: a joiner said that it held the state as soon as its copy ended, so each failure counted as the first. It now says so only once it has matched.

## The screen

Per-tensor limits alone (norm 16, crest 4) pass a gradient that is ten times too large everywhere, so the whole norm has a limit too, which widens only to 8. Twins are held against their lower median, which for two twins is the other one.

Raising a limit to twice the score of each cleared alarm was my first rule. One batch 1,000 times too large would then have blinded the screen to every smaller spike. A limit now rises only with three alarms, and by the least of them. With 1% odd batches and 64 replicas, 8 of 800 steps were held, 5 of them in the first 120. The price was that 15 of 800 errors of ten times the norm then passed. [The manual](../docs/numbers.md#figures) has the other runs. On distilgpt2 a tensor's crest is far less even: its 99th percentile was 3.2 times the usual, against 2.0 in the byte model, and 3 of 100 steps were held. I left the limit at 4, since the three alarms raise it to 8.8, and the highest of 800 scores was 5.5. No run is long enough to show a rate under 0.1% at 1,024 replicas.

## The noise's floor

A floor of 0.001 for 16 bits is enough between processes that chose the same kernels. But calibration then measures no noise at all, and a replacement that tunes its kernels anew could be parked for rounding. So the floor on a device is 0.003, which still shows an error of 5%. This is reasoning, and no GPU has checked it. A tensor whose true gradient is zero, such as attention's key bias, holds only rounding errors, so no tensor's norm is taken as less than 1% of an average one's.

## The sketch

Signs for every element would need as much memory as the gradient. A row's sign times a column's makes the sums one matrix product. With one vector of row signs, an error that is the same in every row cancels too often, so there are four, with 16 sums each. Norm, peak and sketch together take 23 ms for 100 MB on one core, and the weights' hash 6 ms. No work has gone into that yet.

## A checksum that was linear

Early sums were checked on a GPU by a wrapping sum of the gradient's bits. Dividing by four lowers each exponent by two, which cancels over 512 elements, so the undivided gradient was averaged. Each word is now keyed by its position and mixed before the sum. No test had reached that line, so the tests now make CPU tensors deny being on the CPU.

## The checks in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

Two gradients differ by a sketch of 64 signed sums of each tensor. The noise is at least 0.00001 of a tensor's norm, or 0.003 on a GPU, in 16 bits or under autocast.

### The checks

| Check | When | What happens |
|---|---|---|
| Self-test | Every step, also with one replica or in an unverified loop | Each rank computes a matrix product whose answer is known. A rank that gets it wrong ends before its gradient counts, and its host is named and diagnosed |
| Calibration | A loop's first step with two replicas, and gradients that are finite and not zero | Each replica runs its own batch, a neighbour's, and its own again. That measures the noise, and shows whether replicas can be compared |
| Screen | Every step | A gradient is flagged if it is not finite, or far larger than both its twins' median and the recent past |
| Test | A gradient is flagged, a repeat differs, or its replica has lost a test | The step is held. The batch is computed again by its own replica and by two twins, or twice by an only twin |
| Patrol | Every 240 steps | Every replica first runs one *control* batch, which shows errors too small for the screen. A loop with a stream calibrates instead. A shadow can make both needless |
| Witness | The first step of a new process, or of one that has missed steps | It repeats a twin's batch beside that twin. The step is committed, but the replica is not in `step.members` |
| Resume | The first step after a checkpoint is loaded | Every replica repeats a batch that was recorded with the checkpoint |
| Weights | Every step | A hash of the weights rides on the vote. A replica that differs from the majority takes its twins' state before its gradient counts, and a checkpoint that it has just saved is saved again by a twin. With no majority, the job goes back to its checkpoint |
| Sum | Every step | The mean's sketch must be the mean of the twins' sketches. If not, it is summed again. A rank that gets it wrong three times ends, and applies nothing |

With up to 8 replicas, the screen flags a whole norm over 5 times the usual, a tensor's norm over 16 times, or a tensor's peak, as a share of its norm, over 4 times. The limits widen with more replicas, to 8, 54 and 13 at 1,024. If three false alarms come within 10,000 steps, that limit rises to twice the least of them. While twins can test each other, the limit on the whole norm never passes 8. Nothing is flagged if no replica is finite, or if most are not under a `GradScaler` or in a loop that twins cannot test.

### What a test finds

Sound hosts can differ, since rounding flips ReLUs and a script may have its own generator. So finite results that differ are examined first:

1. **Shakes.** Each tester runs the batch four times with the last bits of the weights moved. A difference of up to three times what that does is rounding, and becomes the noise. Whole gradients that are 70% apart need no shakes.
2. **Tries.** Each tester runs the batch four more times, to see whether the difference stays with one replica.

| The results | The step | The host |
|---|---|---|
| All agree, or differ only by rounding | Counts as under DDP, also if it is not finite. The log names a flagged batch | Is not blamed |
| One replica is outvoted at every try | Counts with a twin's gradient, buffers, metrics and own state | Is named, and its replica is swapped |
| One replica *slips*: only some of its results are wrong | Counts with a right one | Is noted in `status`, and suspected at its second slip. Slips of under three times the norm count from the twelfth |
| Several replicas slip by a little | The same. The loop becomes unverified | Is not blamed |
| Replicas agree only with themselves | Counts with the result that is finite, or of two, with the one that is like the recent past | Is suspected after three such steps in a row |

A new process, a convicted replica and a result that is not finite outvote nobody. After any loss, each of a replica's next three gradients is tested. Once it has lost enough to be named, all are.

So a `GradScaler`, or a loop that skips a step whose mean gradient is not finite, trains as it does under DDP. With a `GradScaler`, one batch's results that are not finite count as one slip.

The rule `wrong_numbers` gives the step, batch, rank and tensors, each result, and the last step at which a patrol found nothing.

```text
Verdict: attributed node1: node1 computes wrong gradients: rank 1 at step 5, batch 16, in 0.weight, 0.bias, 2.weight [origin]
```

The verdict claims only the `origin`, since a script can compute otherwise in one replica. It is `attributed` if the replica was wrong at every try, and has one host. Activations carry one GPU's error to every rank of its replica, and a script can cause slips, so otherwise it is `ambiguous` over the replica's hosts. Each named host is diagnosed, and so are the hosts of ranks whose weights differ twice. An attributed host that passes gets one more try, which begins as a witness. So it has no place in a new job or a full restart until its probation ends, and joins only once the job trains. It is cleared if the replica fails on other hosts too.

The plan is never a full restart: while the job cannot do without the replica, or has no quorum, the replica stays and is tested at every step. If it then loses its last twin, its process ends, which is a failure of its own and sends the job back to a checkpoint.

### When a witness differs

The batch is tested first. A process that has only missed steps gets a second try, in which a twin repeats its next batch. If the new process is the odd one, it ends with `firstfault.torch.WitnessError`, which names the tensors, and its gradient has never counted. Its replica is tried on other hosts. If it differs there too, the hosts are cleared, and after one more try the replica is `stopped`: a plan parks it until an operator resumes it. The script then holds state that it does not track:

```python
if step.number == 100:
    weight = 0.1  # a new process never runs this; use `>= 100`, or keep it in a tracked Counts
```

A full restart leaves no twin to compare with. So one batch of the next step is kept in the checkpoint, with its items, random state and sketch, up to 256 MiB a rank. Two replicas confirm that gradient first. If the restarted job differs from it in five tries, by more than shakes explain, it is refused before it applies the step. A rerun may be of a changed script, so it only logs whether it matched. A job's last checkpoint, or one of an unverified loop, has no record, and the log says so.

### A disputed checkpoint

A checkpoint is saved before any vote has compared its writer's update. Slices within a loop count only if twins hash them alike. For any other, two twins leave digests of their own weights and optimizers beside it. It is *disputed* if both outvote the writer, or if none agrees and the writer never applied the next step. A full restart then goes back to the checkpoint before it. A rerun is refused, and so is a job that has kept no earlier one. Remove that checkpoint's folder, or remove its `next-digest` files to load it as it is.

### When two replicas' weights differ

Nothing says which are right, so both go back to the checkpoint, and no host is named. If that checkpoint was saved at that very step, they go back to the one before it. A script's mistake looks the same, so the job is refused instead, with the names of what differs, if:

- they differ again after that restart, in the first loop's first steps, or in a rate or a count;
- a checkpoint was saved at that very step, and the passes change weights; or
- either process has copied its twin's state. It may lack an untracked setting, which a restart would lose in both.

If the script is sound, run the job again, and it resumes from its checkpoint.

So track any variable that an update takes from the last iteration, such as the next rate. A joiner lacks it for a step, and the refusal names it.

### Unverified loops

A loop that cannot be compared trains on with no witness. `status` and the log say `unverified`, and why.

| Why | To be verified | A flagged gradient |
|---|---|---|
| Replicas differ on one batch, as when data is chosen by `job.replica` | Read by `step.batch`, or from `job.stream` | Is computed again by its own replica |
| One batch gives another gradient each time | Track what the passes read | The same |
| One batch gives somewhat different gradients from try to try | Give the script's own generators to `own=` | Is tested on twins for an error of over three times its norm. Each patrol calibrates again |
| Replicas that had matched have begun to differ, and no majority says which are right | Test the hosts, or run three replicas | The same |
| `own=` holds a bare loader or any object but a stream, a generator or `Counts` | Use `job.stream` | Is not repeated |
| A stream's items are not plain data, or the passes change weights | | Is not repeated |

A gradient that stays not finite, while most twins' are finite, is then left out, and its batch is skipped. Three such steps in a row make the replica a suspect. With a `GradScaler`, nothing is left out.

A loop that calls `reduce()` may skip such a step by itself, so `reduce()` first gives it what DDP would, in the gradients and in `step.shared`. If a gradient is still not finite when an optimizer steps, the other replicas' mean takes its place, and `step.members` changes. `clip_grad_norm_`, `clip_grad_value_`, and any clamp, product or division in place by a plain number are applied to it again. A replica whose script has used the gradients in any other way since `reduce()`, as by reading their norm, applies nothing and starts again. If all do, the job goes back to its checkpoint. From then on, the job is given the others' mean at once.

### Figures

`python experiments/wrong_numbers/measure.py MODEL REPLICAS STEPS SEED [ODD_SHARE]` trains with AdamW on Python's standard library, with the replicas taking turns on one CPU core. An odd batch is one token repeated, random tokens, or nearly all padding.

| Model and data | Steps held | Errors of 10 times the norm that were flagged |
|---|---|---|
| A byte-level transformer, 64 replicas | 0 of 1,200 | 1,200 of 1,200 |
| The same gradients, dealt to 1,024 replicas | 0 of 75 | |
| `distilbert/distilgpt2`, 8 replicas of 128 tokens, which had no part in choosing the limits | 3 of 100, after which the limit on peaks had risen | 100 of 100 |

`python experiments/wrong_numbers/rounding.py 100` compares two sound kernels on a ResNet, a mixture of experts and a transformer, on one CPU core. Their worst tensors were up to 25% apart in 16 bits, and 1.8% in 32. That was never more than shakes moved them, where the limit is three times as much.

A held step costs everyone two more passes. A patrol costs one, which is 0.4% of the time, and so does the step after a checkpoint. Each costs two with a stream, and the second also below five replicas. Shakes and tries cost five more each.

Every step also reads the gradient, its mean and the weights once (the cost). A kernel does that, which a rank builds and tests before its first loop, with Triton on a GPU, and on a CPU for 4 MB or more of float32. Both need a C compiler (`$CC`, or `cc`). Without one the log says so, and plain operators give the same results more slowly.
