# A replacement is a resume

## The problem

The PyTorch adapter promised to rebuild whatever a script had not declared: which of its loops the job was in, what the
lines between loops had assigned, where its iterators stood, and which `break` it had taken. To do so it read frames,
bytecode and source, patched `open` and the `__iter__` of users' classes, and ran steps that made up for lost lines. It
had grown from 4,493 to 9,568 lines in one round of fixes, and 18 rows of the README's known issues were still about it.
Every one was a case in which a guess about the script was wrong, and nothing checked the guess.

## Options

1. **Go on mending cases.** Each fix had opened another, so this has no end.
2. **Show the whole job as the world, and let frameworks resume as they always do.** A prototype ended bit-identical
   through 32 kills if the survivors waited. When they trained on, it had to invent an absent rank's part in every
   collective, and frameworks' own saves wrote checkpoints that looked complete and did not load.
3. **A small contract, checked at every step.** A prototype against a stand-in for the driver was right in 800 of 800
   runs of sound scripts. We built this one.

## The contract

- The position is a phase, a step and a total.
- `track` gives real state, as a checkpoint would.
- Own state moves only in the block, commits with the gradient, and is never rewound.
- Only a process that ran a `break` runs the lines after it.
- A guess may decide whether to save or to restart, and never what is trained.

## Decisions within it

**State in `track`, without stopping the twins.** The new process is in no view, so nothing may wait for it. Reading the
latest checkpoint would have been simplest, but it may be from another phase, or not exist. Sending from live tensors
would make the donor's update wait for a stranger's network. So a twin copies the snapshot of a step's top into host
memory beside its passes, and holds its update only for that copy. Optimizer state over 64 MiB is left out, since a
warm-up does not need it and it is most of the bytes. The ranks of a replica must get the same step. They ask at once,
compare, and ask for a later step if they differ.

**A stream's place is a state and a count.** The prototype kept a dropped attempt's items in the saved state, which
every twin receives at every step. Taking the loader's state after every item avoids that, and costs a `state_dict` for
each microbatch. We save the state once a step, with how many items to skip after it. That also made loaders with no
state work.

**A stream seeds each item, and keeps no random state.** Three generators' states are 10 kB a step for each twin. A seed
from the pass and the item's index costs nothing to save. Two wrong guesses showed in the tests of 42 combinations of loader and workers.
With persistent workers, only a process's first pass draws a seed for them, so a resumed pass had another order; the
stream now makes those draws before every pass. And torchdata's states hold counts that a load does not reproduce, so
two states of one place are compared without them.

**A bare loader's warm-up repeats the last batch.** It cannot be set back, so a replacement loads the state from before
its replica's last batch, and must arrive where that batch did. If it does not, we could refuse the job, but that would
be a refusal which only a fault shows. It tries once more on the iterator that it has by then, since many an `__iter__`
begins by resetting its object. Then it leaves a mark and restarts, and the next process does without a warm-up.

**A reader with an item in hand is found by what it takes.** A prefetcher reads within the block, so no rule on moves
sees it, and each restart loses its item. Its first attempt takes more than the next. For a stream that is exact, since
the first step is run twice. For a bare object it is a pattern in its counters: more, then the same twice.

**What the old bug scripts showed.** Read against the first version, they gave three ways to train wrongly in silence.
Asking a loaded `StatefulDataLoader` for its state made its iterator before the script's `set_epoch`. An iterator from
before `track` was left at the start. And a source that resets itself began its pass again under a stream. The epoch is
now saved, that iterator is taken along, and a stream skips forward if it finds its source at the start of the pass.

**`Counts` are set back, unless a generator reads them.** The first version always set them back. The old tests showed
the hole: `for place.at in range(place.at + 1, n): yield` keeps the real place in its frame, and skips an item in
silence. Such a `Counts` is now bare. Finding the generator is a guess, but a wrong one costs only a restart.

**Own state may not move between `track` and the loop.** Loading it again at the loop's top would allow a `seek` there.
But after a fetch ahead, that same reload repeats an item, and nothing tells the two apart. Both are refused.

**A refusal in a loop rides on the vote.** One rank may be the only one to see own state move, and a checkpoint needs
all of a replica's ranks. So the next step, which is still right, carries a flag. All then leave, save, and fail.

**A missed `break`.** The process cannot run the next lines, and cannot tell whether another loop will come. Restarting
it at once would deadlock, since a loop's end waits for every replica that heals. So it follows the job out of the loop,
and then exits with status 0, or restarts if a twin begins another loop. The checkpoint at a `break` is marked, and a
full restart loads the one before it.

**`job.write` takes turns, and is no vote of the driver's.** A vote needs every rank, and a script may write from some
ranks only. Each replica waits until it sees the file's mark, or until the one before it is out, has gone on, or has
been silent for 10 s. Two writers do no harm, since their turns are ordered. The cost is that all replicas now wait for
an export, where before they waited for it at the next step.

**Equal gradients are refused only where the script chooses its data.** Refusing them always was the plan. But a script
that gives every replica one constant batch, as several of our own oracles and the fixtures of earlier releases do, has
the same effect and is no mistake. So gradients are compared if the script never asks for `step.batch`, and has asked
for its rank, drawn random numbers or tracked own state.

**What still looks at a frame.** A `break` from an iterator that has a name closes no generator, and Python shows the
status of `raise SystemExit(0)` to no handler. Without about 35 lines that watch the `for` between blocks, the first
would save weights that the script had since pruned, and the second would save nothing. They decide only when to save.

## Measured

The change took the adapter from 10,346 lines to 8,644: about 3,900 were deleted, and 2,200 added.

With the checks of numbers on, 74 fresh generated loops ran on real processes, on the CPU: 30 with streams, plain calls
and exports, 12 with early ends, 16 with faults at an epoch's end, and 16 others. None trained wrongly. 71 passed at
once. Two hung because the trial never woke a frozen rank whose loader had workers, and pass since that was mended. In
one, seed 9205 of `--at-ends`, a lone survivor ran one forward pass twice, and we have not found why. The machine was
loaded, so many replacements came too late to rejoin before the job's end.

Nothing here has run on a GPU.

## The special cases in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### Metrics and early stopping

`job.share` takes numbers at any time, and the next `reduce()` puts their means into `step.shared`. Each mean is over the twins that shared it, so one replica can evaluate for all. A value from a replica that sat out is dropped if its twins have shared that metric meanwhile. Within a replica, every rank that reads a metric must share it.

Any rank may call `job.stop()`. The next `reduce()` that counts is then the loop's last, in every replica. A `ReduceLROnPlateau` is never stepped for you, so step it with a shared metric. A replica that evaluates alone for long sits out, and catches up afterwards.

All replicas may also leave at the same step by `break`, `return` or an exit with status 0. That discards an attempt that had not reached `reduce()`, except that `break` completes the block of a loop that is not manual. Only a process that ran a `break` or a `return` runs the lines after it. One that was away exits with status 0, or restarts if the job begins another loop. A full restart goes back to the checkpoint before the `break`.

Each of these ends saves a checkpoint before the next line, and a rerun goes on in that loop, unless the job had trained a step of a later one. Nothing is saved after an error or any other exit, including a signal handler's. A replica is restarted if it exits while the others train on, or raises in the block after `reduce()`. A failure after the last step restarts the whole job. All ranks may call `sys.exit(0)` before their first loop.

A `break` from `while step := job.begin(...)`, an `islice` and a caught exception show only at the phase's or the script's end. If the weights have changed by then, that checkpoint is not saved, so call `job.stop()` there.

### Epochs and phases

A script with several loops puts each in its own item of one `job.phases`. A new process skips the items that have ended.

Call `track` before the first phase, and leave each phase at the same step in every replica. A new process runs the opening lines of the job's phase again, with `job.step` and `job.batches` as they first were there. What those lines do to shared state is undone, but other side effects repeat. A run that resumes from the checkpoint at a loop's end runs the lines after that loop once. If the script leaves that loop out, and so may have missed lines that change shared state, a restart goes back one checkpoint, and a rerun is refused. A replacement that starts between two loops waits in `track` until the job has begun the next. Give it every phase, also in a rerun. To number the phases, write `job.phases(enumerate(items))`.

The lines after a loop may so run in a process that trained none of its steps. If it has a `step`, its `number` and `shared` are those of the loop's last. If they then raise, as `sum(losses) / len(losses)` does, a replacement starts again in the next loop, and a restarted job goes back one more checkpoint. A rerun restarts and leaves that phase out, if the earlier run's lines there changed no tracked state. Otherwise it fails, so write `if losses:`, or keep the sums in a tracked `Counts`.

Work each total out from `job.step`, the phase's item or tracked state, since a new process has missed the lines of earlier phases. A variable that is set before `phases` and holds each total is refused at the second loop. If it carries nothing over, as in `self.end = job.step + 20`, name it in `track(ignore=[...])`. If a new process still asks for another total than the job's, it takes each from its twins, and with no twin it is refused at the next phase.

In a rerun the script's total stands. Outside `phases`, and before a loop that the script had left early, a rerun's `job.step` is the checkpoint's. There too, `job.steps(job.step + 20)` only finishes a loop of 20 steps that has begun. After an operator's stop, `steps` and `phases` yield nothing more, and another call of `steps` raises `SystemExit(0)`.

Between loops and after the last, a rank may stand still for a day. Once a twin has begun the next loop, the usual limits apply, so put a long evaluation by one replica in `job.long_section`. A `job.write` there may take 10 minutes.

### Logs and exported files

`dist.get_rank() == 0` is true in every replica, and replica 0 may be away. So log under `if job.leads:`, which is true in one replica at a time, and false in one that knows that it sits out. In a loop, the replica that has trained longest without a gap leads.

To export, call `job.write(path, function)` in every replica. The leading replica calls `function` with an open binary file and puts the result in place atomically. The others wait for that, and if the writer dies or sits out, the next one writes. The call returns whether this rank wrote the file. A suspended or replaced writer never overwrites a later export. After an operator's stop no replica leads, unless finite weights could not be saved, so half an epoch is not exported under that epoch's name. A new process does not repeat a `write` that the job made on its way to its loop. A rerun says so, and writes that file only if it is gone, or if you pass `once=False`, as for a file of settings. In a replica of several ranks, each rank that calls `write` writes, so gather what it needs before that call.
