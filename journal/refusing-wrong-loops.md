# Refusing loops that would train wrongly

Real scripts ended with status 0 and wrong weights: a `GradScaler` gave non-finite ones, Megatron's
scheduler left the rate at 0, and a `StatefulDataLoader` made three replicas read one shard. Each keeps
a habit from plain PyTorch that does not fit a loop in which firstfault steps the optimizer and copies
state between twins. Our own example had none of these habits, so no test saw them.

## Finding what was never tracked

An untracked scaler is the worst: nothing fails, and each gradient is 65,536 times too large.

| Option | Why it lost, or won |
|---|---|
| Patch `GradScaler.scale` and `LRScheduler.step` | It misses every scheduler with no base class, which Megatron's and timm's are |
| Refuse any change of the rate outside an update | Setting the rate from `step.number` is common, and right |
| Compare twins' weights | Twins that are wrong alike pass, and an optimizer that does not repeat bit for bit fails |
| Search the live objects | Chosen. Anything with `step` and `state_dict` that holds a tracked optimizer is found. It took 138 ms in a bare PyTorch process, so it runs at the first update, and once more if the script changes a rate |

The first two were rejected on paper. A script's own trainer class also has those methods and holds the
optimizer. It holds the model too, which a scheduler does not.

My first rule refused every tracked object with a `step`. But the manual tells users to keep a moving
average in an optimizer hook, and such a class often calls its method `step`. So an optimizer with hooks
is trusted, except that an object which holds the optimizer must change in the first update.

## A loader by another name

Types catch loaders and samplers, but not a ten-line class with a cursor. Its mark is that it differs
between replicas. Comparing all of its state would refuse an average of the weights, which differs
until twins are made alike, so real numbers are left out. A rank that has redone a step, or copied its
state, has no say: a counter in its block may be off by one, and that must not end a job that has just recovered.

## A gradient that is not finite

| Option | Why it lost, or won |
|---|---|
| Apply it, as DDP does | The run ends with status 0 and useless weights, and pruning would delete the last good checkpoint |
| Skip the step | A job that overflows at every step ends with status 0 too. Stages would also have to agree, in the vote and in a regroup's claims |
| Refuse | Chosen. The last checkpoint is sound, and a loop that wants to skip can do so after `reduce()` |

For 130 million values on one thread, `isfinite().all()` took 1,110 ms, `aminmax` 32 ms and `sum` 27 ms
(medians of 5). A sum of finite halves can overflow, so the test is `aminmax`.

## CUDA streams

Gloo orders its copies with the current stream of the thread that calls it, and that is a lane's
thread, on the default stream. So a loop on a side stream averaged gradients that were not yet written.
Handing the caller's stream to the lane would fix that one case. It would not fix a stream that is used only
inside the block, the donor's thread, or sends, on which Gloo aborts for a CUDA tensor. So Gloo now sees
only host memory, and the state waits for the whole device. Gloo staged through the host anyway.

## The refusals in 0.4.0

Each refusal says what to change, so the manual names only the common ones. This is the whole list, as of 0.4.0.

### What is refused

A loop that would train wrongly gets a `firstfault.torch.RefusalError` that says what to change. The job then fails, with no restart and no host blamed. The first four need no fault to show, and leave a checkpoint from which the mended script goes on.

| Refused | Instead |
|---|---|
| Own state that moves outside the block, as by `zip(loader, steps)`, or a reader that fetches ahead | Call `next(batches)` in the block |
| `set_epoch` or `iter` on a bare loader between loops | Use `job.stream(loader, on_pass=...)` |
| A second loop outside `phases` or in one phase, or a second `phases` | Use one `job.phases` |
| A total that is carried from phase to phase, as by `total += 20` | Write `job.steps(job.step + 20)`, or put each total in its phase's item |
| A bare loader that shuffles by `generator=` or by one of PyTorch's random samplers | Use `job.stream` |
| Data that is the same in every replica, as when `dist.get_rank()` divides it | Use `step.batch` or `job.replica` |
| A resumed stream that gives other items than the job has trained on; a rerun or a phase whose `job.sampler` has another batch size | Keep the data and its batches as they were |
| `enumerate` or `zip` around `job.phases`, also through a progress bar | Write `job.phases(enumerate(items))` |
| After a full restart, another update from the same mean gradient | Track what the update reads |
| FSDP2 gradients that are still unsynced at `reduce()` | Call `set_requires_gradient_sync(True)` for each step's last backward pass |
| Training with no `join`; `join` with no `steps`; `init_process_group` for any world but the replica | Call `join` first, make the loop `job.steps`, and remove that call. Run an unchanged script without `--elastic` |
| Shared state that differs between replicas | Use `job.share` or `own=` |
| Clipping, an optimizer's step or a change to shared state before `reduce()`; a manual block with no `reduce()` | Call `reduce()` first, in every block |
| An untracked optimizer, `GradScaler` or stream; an untracked `LRScheduler`, unless the tracked one was picked from the same dict; two untracked schedulers of one class on one optimizer | Track it |
| An untracked tensor, generator or data set that the loop changes | Track it, or ignore it |
| A reader of a stream that holds more than the latest item | Pack or split items inside the loader |
| An optimizer whose `state_dict` leaves out its moments | Track the one that it wraps |
| A loader, sampler, data set or generator as shared state | Pass it in `own=` |
| An untracked `DataLoader` that is read in every step, in a loop that uses neither `step.batch` nor `own=`; `itertools.cycle` over a bare loader | Use `job.stream` |
| `LBFGS`, or state that is not plain data | Use another optimizer, or register the class |
| Replicas in different phases, or a new process that never comes to the job's loop | Make the same calls in each |
| A second `track` that leaves out part of the first | Give everything to one call |
| In an automatic loop, a `GradScaler`, a scheduler that is no `LRScheduler`, or your own call of `step()`, also between loops | Pass `manual=True` |
| In an automatic loop, a gradient that is not finite, or `zero_grad()` after every backward pass | Call `reduce()`, test, and call `zero_grad()` only to skip a step |

### Limits

- A process that was away when its twins left by `break` does not run the lines after that loop, and says so. `job.stop()` has no such limit.
- Nothing tells settings from first weights in a `job.write` before the loop. A rerun keeps the earlier file, and says so.
- No process group can span replicas, so experts and optimizer shards must lie within one.
- Each rank holds its gradients twice: its own copy until the step is decided, and the sum.
- An untracked number, string or tensor of one element starts again in a new process. One that a phase's opening lines work out from the weights, such as a score, comes from later weights there, so keep it in a `Counts`. Either is refused only if it changes a gradient or the first update, since a best score looks just like a statistic for the log.
- In a replacement, `track` gives zeros for optimizer state of over 64 MiB. The real values arrive before its first step.
- Between blocks, the loop's frame is watched for a `break` or an exit, which slows pure Python there. Under a debugger, a `break` from an iterator that has a name is saved only at the script's next phase or its end, and only `sys.exit(0)` counts as an exit.
- A joiner's copy of the state goes through host memory, and the others wait while its weights arrive and it loads them.
- If the passes begin to change a large parameter through `.data` just as a replica joins, that replica starts again, and its gradient does not count.
- If a joiner's communicator never forms, the others wait for half the stall limit.
