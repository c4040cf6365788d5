# State is loaded once

## The problem

Megatron-Core's `OptimizerParamScheduler.load_state_dict` ends with `self.step(increment=num_steps)`, so it adds the saved count to its own. After 20 steps of 32 samples, a rerun and 20 more, it counted 1,920 samples in place of 1,280. It trained at the wrong rate, and exited 0.

A resumed process loaded its checkpoint in `track`, and again at its loop if anything had changed meanwhile, or if the checkpoint held what no digest covers. Megatron's flat gradients are such a thing.

## What we first guessed

That leaving out the second load would mend it. It does for a rerun. But a replacement loads one state in `track`, warms up, and then loads a later one, and a replica that sat out loads a twin's over its own. Those are different states, each loaded once, and the count is still wrong. The object counts on two things that a plain resume gives it: one load, and into an object as it was built.

## Options

| Option | Why not, or what it costs |
|---|---|
| Load only at the loop's top | The lines between `track` and the loop read the state, as the manual promises |
| Refuse an object whose `state_dict` is not what it was just given | It shows only after a fault, and a rerun may rightly override a setting |
| Load, compare, and subtract the excess | The scheduler has by then set the optimizer's rate from the doubled count |
| Keep a deep copy from `track`, and restore it before each load | It doubles a wrapped optimizer's memory, and undoes settings that no `state_dict` holds |
| **Skip unchanged objects, and set counts back before a load** | Chosen |

`Start` already hashed the state after a load. It now keeps a digest for each object, so a second read of the checkpoint leaves alone those that still hold it, at no further cost to a usual start.

Before any load, `Loads` sets back each number, one-element tensor or list of numbers that has moved since `track` and that the object's `state_dict` shows. It finds that out by setting the attribute and looking, so names need not match. One that the load then ignores gets its value again. PyTorch's own modules, optimizers and schedulers overwrite, and are not looked into.

A load that adds to a large tensor is not covered. With twins, the digests after a join show it.
