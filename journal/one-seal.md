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

## The seal and streams in 0.4.0

The manual gives what a user must know of this. These are the details behind it, as of 0.4.0.

### Untracked state

What the script holds as its loop begins is *sealed*, if it is one of these:

- a tensor or an array of several elements, or a variable that comes to hold one;
- a random generator, other than the global ones;
- anything in a `torch.utils.data.Dataset`, and the order of a list of indices or files;
- a setting of a stream's loader, such as `dataset.length`, or a variable that its code reads;
- what a generator or an object that reads a stream holds, beside the latest item.

| A sealed value changes | firstfault |
|---|---|
| In the job's first five steps, or a reader's in any loop's | Refuses the script, and prints the `ignore=[...]` to paste. Track the value, or ignore it if it may start afresh, as a reused buffer may |
| Later, or only in the first step, as a cache does | Trains on, and logs the name. A new process that lacks the value is refused, after its twins have saved, unless twins have been seen to differ in it. You can add `ignore=` to the script while the job runs. To track the value, add it at the end of `track` and run the job again |

A new process runs the lines after `track` on later weights, and a phase's opening lines too. So it is refused in the same way if those lines give it another copy of the weights than the job has, or if a phase opens with any other sealed value. The log names such a copy as its loop begins. Track it, or make it before `track`.

So it is with a number that a phase's opening lines work out, such as a score, if the lines after its loop read it and then change tracked state or have a way out of the phases, such as a `break`. Keep it in a `Counts`. Otherwise the process says that it differs, and trains on.

Other numbers, strings, tensors of one element and their containers, such as a list of losses, start afresh in a new process. The log lists those that change, once. Whatever `on_load` names is yours to renew.

The seal looks at the script's variables, at its own modules and objects, and at the public attributes of a library's modules, data sets and objects that have a `state_dict`. It leaves out a variable that the loop binds first, or that every path sets again before it reads it, as with an evaluation's output. It does not see a hook or the environment. It looks at 20,000 objects, 256 items of a container, and all of a tensor up to 256 KiB. It knows a larger tensor by 4,096 elements and its version counter. It looks in the first steps, at each checkpoint, while a replica is away, and otherwise for 0.03% of the time. One look takes 2 ms beside a model of 2 layers, and 40 ms beside one of 80 (`benchmarks/seal.py`).

### Streams

A stream gives a replica endless passes over a loader of its own:

```python
sampler = DistributedSampler(dataset, job.replicas, job.replica)
loader = StatefulDataLoader(dataset, batch_size=32, sampler=sampler, num_workers=4)
batches = job.stream(loader, on_pass=sampler.set_epoch)
job.track(model, optimizer, own=[batches])
for step in job.steps(10_000):
    with step:
        loss_of(model, next(batches)).backward()
```

The stream calls `on_pass(n)` before pass `n`, from 0, and again wherever a new process opens that pass. Shuffle there or in the sampler, and pack or split items inside the loader. An error of the loader is raised by `next`, where you may catch it and read on. A loader's `in_order` is turned on, so a slow sample holds its replica up.

It reads under random numbers of its own, which follow from the state of each global generator where the script's first step reads it or passes it by. A stream that is first read later follows any generator that was seeded just before that step. So ranks that seed `random` alike shuffle alike by it, and two streams shuffle apart. Replicas that shuffle the same data need different seeds.

#### How a stream resumes

A new process reads again up to its replica's place, and **goes on only if it gets the items that the job has trained on**. Otherwise it is refused before it trains on any. It starts from the loader's `state_dict` of four items back, or else from the start of the pass. If the loader carries something from pass to pass, it first reads the earlier passes. Each item that is read again may take the start-up time-out.

All of the items' contents must be the same, with one exception for augmentation that cannot be repeated. If the loader stands as it did when the pass began, it is enough that the sampler's indices are the same, or without a sampler, the items' whole numbers and text.

- A loader with a `state_dict` and no sampler is trusted with its latest state if no reading matches, since a curriculum may have changed its items. The stream warns of that.
- Each worker looks at its copy of the data set as a pass begins, and after its first two batches. If reading has changed that, as with a cursor, a cache or a generator, other contents are accepted only once the passes that changed it have been read again. The stream warns of that.
- A rerun with another number of replicas goes on only if the script does not read `job.replicas` before its loop, and each old replica's stream is as it was. A place that is kept outside a stream cannot be checked, so the script must then have read neither `WORLD_SIZE` nor, before `reduce()`, `job.replicas`.

Where you mean the items to differ from before, or to be the same in every replica, write `job.stream(loader, checked=False)`.
