# One seal in place of the detectors of untracked state

Two detectors looked for state that a new process would lack. One fitted each untracked tensor's moves to a running average of the
weights. The other ran a batch twice to see whether a stream's reader kept parts of items. Each judged by behaviour, so each had a
sound look-alike that it had to let through, and each look-alike was a known issue: an average that begins late or moves less than it
rounds, and a generator that walks a later item by an index. Of 20 scripts that hold state which a restart loses, neither refused one.

## The options

| Option | What it gave | Outcome |
|---|---|---|
| A third detector | Each earlier patch had moved the error to the next look-alike | Not tried |
| Refuse every untracked change | A prototype refused 18 of the 20. It also refused `losses.append(...)`, and needed 2 names ignored in `examples/transformer.py` and 6 in `examples/titan.py` | Too wide |
| Compare twins at a join | It needs a fault, so it refuses days late, and a job of one replica has no twin | Kept, for late changes only |
| Seal tensors, arrays, generators, data sets, and what a stream reaches | No example needs a name ignored | Chosen |

## What the first version got wrong

- **Walking every library's objects.** The prototype did, and found the buffers of a pipeline schedule, which are nobody's state. A list of
  libraries to leave out would never end. So a library's object is opened only if it can be state: a module, a data set, or something with a `state_dict`.
- **A cache is no average.** A rotary table that the first pass fills changes once, and a new process fills it too. So a refusal needs a change
  between two tops after the first step. A single change is treated as a late one, and a new process is asked only after its own passes.
- **An attribute that the loop binds first** is like such a variable: a new process binds it too, or fails on it. That is false if the class has a default
  of `None` or asks by `hasattr`, so those count as bound.
- **Covered memory hid a reader's leftovers.** A generator that fetches ahead holds a view of the source's own tensor, which the stream brings back. Its test
  passed in silence until covered values left a mark too.
- **A generator's variables are not all that it holds.** `yield item[:8]` and then, for a long item, `yield item[8:]` shows nothing at the first
  `yield`, where a checkpoint would lose the rest. So a reader with two `yield`s or two loops is refused. We first only compared its position between steps.
- **torchtitan's reader keeps a timer**, and tqdm's a count. A library's generator is judged only by the tensors and containers that it holds.
- **A refusal in a joiner ended the job with no checkpoint**, since a rank's refusal ends all at once. The joiner now leaves its gradient out, as a
  witness does, and asks all to leave the loop and save.
- **The remedy did not load.** A rerun that tracks one more object did not fit the checkpoint. It may now add objects at the end, if the checkpoint
  records an untracked change, or if they are `Counts`.
- **What did not change could still be wrong.** An independent model tester copied the weights in a phase's opening lines, for a rollback. A new process
  copied later ones, and the job ended 8e-3 from plain PyTorch with status 0. So digests of what a phase opens with go with the state too. Without phases,
  only tensors of a weight's shape do, or unseeded noise would end a job of one replica at its first restart.
- **A list of indices is a data set.** The same tester shuffled one in place as each phase opened, and a replacement trained on other samples. A list of
  distinct whole numbers or names is now sealed against reordering. One that grows, or that counts, is still plain.
- **A variable from an earlier phase was owed to a process that had skipped that phase**, which ended a sound job. It binds the name or fails on it.

One price remains. A variable that is bound before the loop, and again by each evaluation, looks just like the best weights so far. It is logged at its first
change, and a new process is refused until the script ignores it.

Where it is not known whether twins agree on a value, as in a job of one replica, the new process is refused. The other choice loses an average in silence.

## Cost

`benchmarks/seal.py` gave these CPU times on a busy machine, with a checkpoint every 100 steps. The surveys by the clock add 0.03%.

| The script holds | A survey | A step, on average | Under 0.1% of a step from |
|---|---|---|---|
| 2 transformer layers, with Adam | 2.1 ms | 43 µs | 60 ms |
| 80 layers | 39 ms | 0.39 ms | 0.6 s |
| The same, a frozen copy, and a million rows | 93 ms | 1.0 ms | 1.4 s |

A survey at every step would cost 50 to 100 times that. Surveys only by the clock let a short job die before twins had compared a change, so up to 32
variables are also glanced at in each step, by identity and version.

## A variable that is set again before it is read

"Looks just like the best weights so far" was true of the values, and not of the code. The best weights are read later, and an evaluation's old output is not.
`liveness.py` follows every jump and handler from where each frame stands. A variable is left out only if some line sets it and no path reads it first. A function that
names it, a closure, `globals()` or `eval` anywhere keeps it sealed. So this is a proof, and no guess. Two tests of the seal had a `best` that nothing read, and now print it.

A cache that grows is read and changed in place, as a store of samples is. It still needs `ignore=`.

## A number from a phase's opening

`before = evaluate()` in a phase's opening is read from later weights in a new process. The lines after the loop then set a wrong rate, with status 0.

| Option | Why it lost, or won |
|---|---|
| Write the job's number into the script's frame | Nothing tells it from a file descriptor or a replica's own count |
| Seal such numbers like tensors | Every `began = time.time()` and every score for the log would end a sound job at its first fault |
| Overhear `Tensor.item` in the opening | It misses a rate that is read from the optimizer, and cannot follow `total / len(losses)` |
| Keep their digests, and refuse only once a differing one has been read after the loop and the state has changed | Chosen |

Left out are clock readings from within the opening, the phase's own item, numbers in which twins differ, and a joiner whose twin has been there since the loop began.
Our first version compared with the item by value, so a score of 0.0 in epoch 0 was left out.

What remains is a number that only decides to go on, where the job would have stopped. The lines then change nothing, just as a `print` does. The log names the number.
