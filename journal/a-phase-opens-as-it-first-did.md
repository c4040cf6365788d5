# A phase opens as it first did

## The problem

A new process runs the opening lines of the job's phase again, but saw the checkpoint's `job.step` in them. Seven known issues came of that, or of the code that made up for it:

- `job.steps(job.step + 20)` asked for too much, and `total += 20` for too little. `Totals` guessed which was meant, from the caller's bytecode, its constants and the numbers in the phase's item. A length that fitted by chance cut a phase short in silence, and one that nothing named was refused after a restart.
- `if job.step >= end: continue` left out the job's own phase. A rerun then missed the lines after its loop, a later phase's scheduler got the old one's count, and stages called `on_load` unequally often and hung.
- To see what was added to it, `job.step` was a subclass of `int`, which `torch.load` does not take.

## The choice

In a phase's opening lines, `job.step` and `job.batches` are what they first were. The lines then take the same branches and ask for the same total, with nothing inferred. `job.resumed_step` has the other number. `prune.remove` needed the same of the model, so the names that were pruned as the phase opened get a mask of ones again.

## Totals that a variable carries

| Option | Why not, or what it costs |
|---|---|
| Keep guessing | Two scripts make the same calls and mean different totals |
| Write the variable's old value into the script's frame | It would make `total += 20` and `done + 10` work. But nothing tells those from a replica's own counter or a file descriptor, and before Python 3.13 it needs the C API |
| Refuse any variable that is set before `phases` and changes | It refuses a step counter for the log |
| Refuse one that equals the total at one loop | A count of batches does so by chance |
| **Refuse one that is set before `phases`, and equals two different totals in turn** | Chosen. It needs no fault, and leaves a checkpoint from which the mended script goes on |

A tester then found two sound scripts that it refused. In one, `next_save = job.step + 10` equalled each total without being it. An `int` must now be the very object that `job.steps` was given, which tells those apart above 256. In the other, `self.end = job.step + 10` looks just like a carried total, and the message offered the line that the script already had. It now names `ignore=` too.

That look only refuses. What it cannot see, such as `sum(lengths)` or `done + 10`, shows when a new process asks for another total than the job's. From then on its totals are in doubt: a twin's stands, and with no twin it is refused before an update. Earlier only a total that fell short raised that doubt, so `start + 20 * epoch`, with `start` read before `phases`, trained too long after a restart.

Reading a function's `f_locals` leaves a copy of them in its frame. That would have kept the last phase's logits alive through the next, so the copy is emptied.

## Where it does not hold

We meant to delete the subclass of `int` altogether. Two kinds of rerun still have it.

- **A loop outside `phases`.** Its opening is the script's whole top, where `job.step` sets a scheduler or a seed. With a plain `int`, a rerun at step 20 of 40 that asks for 60 is either `job.step + 40` or a raised total. Letting it stand trains a requeued job too long, and refusing it stops two scripts of `tests/bugs` that are sound.
- **A loop that the script left early.** A rerun goes on in such a loop, and `if job.step >= end: continue` is how a script with one total and a `job.stop()` at each epoch's end keeps it out. With the opening step, that epoch would have trained on, in silence. We found this by reading the generated loops, before any test did.

A test of tracked state can still leave the job's loop out. If no run has shown what the lines after it change, that used to pass, and is now refused. So is a hand-written scheduler that is first built after such a phase, which may or may not be meant to go on.

## What broke

`while job.step < total and (step := job.begin(total))` shows that it has left its loop only as the phase ends, so its checkpoint holds the lines after the loop too. The test of `job.step` had kept a new process out of that loop, and code for left-out loops had undone those lines. Now the process came in, and ran them twice. Such a loop is now left out for every script, which also mends one that ends by `islice`.

The opening added three flags to a process that already had too many. `life.py` now has its stages and their moves in one table, in place of six flags of `Passage` and `Start`. Those of `Loop` and `CommitPoint`, which are about one attempt and one copy, are still flags.
