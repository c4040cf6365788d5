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
