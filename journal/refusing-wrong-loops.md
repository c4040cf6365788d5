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
