# A witness for the update

## The problem

A new process proved itself by a gradient. So a counter that set the learning rate, a clipping limit that was set at one
step, or a hand-written average of the weights was lost with no sign. A replacement's weights did then differ from its
twins', but that was held against its host: in one job of three replicas, a clipping limit led to three verdicts after
the kill's own, and a quarantined spare. After a full restart all replicas were wrong alike, and the job exited with 0.

## Options for a full restart

1. **Keep a sketch of the update, and compare it with noise allowed.** This was the first plan, and it is nearly free.
   But the restarted step must then have the same mean gradient. It does not if dropout is unseeded, or if a replica
   was away. Even with those put right, a GPU's noise goes through the optimizer, which may amplify it without bound:
   Adam scales a gradient of pure rounding errors up to a full step, and Lion takes its sign. No limit would be both
   safe for a sound job and of use. We did not build it.
2. **Compare only rates and counts.** That misses a clipping limit, and any update that is written by hand.
3. **Keep the mean gradient itself, and apply it again.** Twins must already get the same bits from the same mean, so
   the comparison is exact, and asks nothing new of a script. No batch is repeated, so it also works beside a bare
   loader and with one replica. We built this one. By arithmetic it adds a third to a checkpoint under Adam in 32 bits,
   a seventh with 16-bit gradients and master weights, and doubles one under plain SGD. Its time was not measured.

The kept step is applied for good, with the members that it had. Running it as a trial would have moved the very counters
that it looks for. A vote's flag decides whether all ranks have it. It is deleted once it has passed, since a wrong
gradient in it might be why the job failed, and would otherwise come back at every restart.

The state is compared three times: as `reduce()` returns, at the block's end, and at the next top. The first finds what
the lines between two loops did, and the second comes before any export after the block. The gradient's witness had
skipped every checkpoint at a loop's end, since it asked for the same loop. It no longer does.

A checkpoint waits up to 0.5 s for its next step before it counts. Waiting for as long as that takes would leave no
periodic checkpoint unchecked, but a hang in that step would cost a whole interval, and one at a loop's end cannot wait.

## Exports

Comparing what twins would write needs the script's function to run in each, and a file may soundly hold a time or a
replica's own loss. It would also show nothing after a full restart. Two other things do more:

- **The eldest replica leads**, and not the lowest. While any process has run every step, the export is right.
- **An untracked average of the weights is refused with no fault.** A dispatch mode could trace it exactly, but would
  stay on across the script's own `with` blocks and compiled code. So we sample every live tensor of one parameter's
  shape at two tops in a row, and look for one that has gone a part of the way to that parameter. The first version
  took three sound things for averages: a 16-bit copy of weights that moved in a straight line, a copy of a tracked
  average, and two old tensors that lay on one line. A look walks the heap, so it comes 33 times in 100,000 steps.

A copy of the best weights, or a list of losses, has no effect before its export. It is still lost at a full restart.

## Whose fault a difference is

Each report says since which step its process has run them all. Weights that differ count against a host only if its age
cannot explain them: it is not older than all the twins that agree, nor the youngest and under 240 steps old. Without the
first half, two replacements that lacked the same state would have had the one right replica swapped. The price is that
a lasting error in such a host's update ends the job, with the script named as the likely cause.

## A total that is counted from `job.step`

In a rerun from step 25, `steps(45)` may be `job.step + 20` of a phase that began at 20, or a total that was raised.

- Reading the caller's bytecode, as an earlier release did, is what the contract was made to end.
- Showing the phase's first step as `job.step` needs no guess, but sets back a counter that starts from it.
- Noting only that `job.step` was read mistakes a script that prints it and doubles its total.

So on a rerun's way to the job's loop, `job.step` is an `int` that notes what is added to it. `int(job.step) + 20`
escapes that, and is taken as a raised total.

## A part of an item in hand

A generator that packs a stream's items made calibration say "unverified", and calibration itself then put a neighbour's
leftover into the next batch. That outcome is now a refusal, which also meets a random generator that the script keeps
beside a stream without tracking it. We could not tell the two apart by their effect. Refusing every generator over a
stream would have been exact, but most only move an item to its device. Items may divide evenly at first, and one replica
has no calibration, so a batch is also run twice after a step whose items have new sizes, at most three times.

## A worker that never gave its first batch

It was seen once in 41 full restarts. Our guess was that a forked child collects a closed Gloo group, and waits for
threads that it does not have. A job that forked and collected in every attempt, through a full restart, had no such
hang. The cause is still unknown.

## Measured

All of it ran on real processes, on four CPU cores. `python -m tests.loops.planted` has 30 scripts with untracked state,
which were written with these checks in view. After a kill, 27 were told of that state, and the three in which it has
no effect before the export wrote the right file. After a full restart, those 27 were told again. The three were not
run through one, since nothing could catch them.

Of 167 fresh generated loops (`tests.loops.batch` with seeds from 710000 and 730000, and `--rounds` from 720000), 163
passed, on three stages of this change. Three ran past the trial's time limit while nine jobs shared the cores, and
what they had trained was right. One trained rightly, but the judge did not expect the restart of a replica that had
shared a struck host and then missed a `break`. That replacement went on to miss the `break` of each short phase.

A job of one replica gets its noise from two tries of the kept batch at the restart, so its healthy steps run only once.

## A replica that was only away

A tester's script weighted its loss by an untracked count of committed steps. After a kill, the witness caught that. After a
pause it did not, since we had taken only a new process to be able to lack state. The weights ended 3e-3 off, and in a longer run
the patrol quarantined the sound host.

A replica that has copied the job's state now counts as unproved, so a twin repeats its first batch before that counts. The
script's weights then matched a plain replay to 1e-16. This costs every replica one pass at each return, which the simulator does
not yet charge. Making it a witness would cost only one replica-step. We did not try that, since its streams hold the items of a
dropped attempt, which a new process's never do.
