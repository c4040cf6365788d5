# What a module holds outside its `state_dict`

A trial of new scripts found two faults, both in sound scripts that tracked their model.

## A cache that the lines between loops read

`torch.nn.utils.prune` keeps `module.weight` as a plain attribute, which only a forward pass renews. After a full restart
from a loop's end, the next `prune` ranked the weights that the script had just built. Two of five exports had wrong masks.

1. **Renew it in `on_load`,** as the manual advised. We ran that, and the masks were still wrong. With no fault the cache
   is of the weights before the last update, so nothing that is computed from the checkpoint can equal it.
2. **Refuse at the first read.** A rerun would meet the same read, so the job could never go on, and a line that only
   logs would fail a sound script. We did not build it.
3. **Save the attributes that have changed.** We built this one. Both scripts then matched plain PyTorch bit for bit.

Saving only at a loop's end would be cheaper, but a loop may `break` at the top of a step that has just been saved. So
every checkpoint holds them. The first writer writes them alone, which for a pruned model is one more copy of its weights.
That cost has not been measured. A model with no changed attribute adds nothing.

The danger is a value that marks work which is done once. A cached length that comes back without its table crashes a
script that used to work, and a flag that says "hooked" trains wrongly. So flags and strings never come back. Once one has
changed, or a hook, a submodule or anything that cannot be copied, only floats and tensors do, each in place of one like it.
The same holds in an unverified loop, where a replica may have cached data of its own. An attribute that an object in `own=`
reads is found by setting it and seeing that object move.

A replacement in the middle of a loop does not get them, since its twin's passes are changing them. `DTensor`s are left
out, and a load under another sharding does without.

## A running buffer with `persistent=False`

Most such buffers are constants, so one is copied at each top only once it has been seen to change. Its first change may
be a table that was filled under a flag, so that was left in place until a second attempt changed it too. The weights came
out right, but the second attempt was calibration's repeat of a neighbour's batch. It had read one update too many, and
both sound ranks logged that their gradients were wrong.

1. **Always undo the first change.** A table whose flag is out of sight would stay empty, in silence.
2. **Run the spoiled repeat again.** That misses a running maximum, which the replica with the larger one never writes twice.
3. **Undo it, and run the same batch once more for nothing.** What changes again is state, and the rest is given back.
   We built this one. All ranks of a replica must run that probe, so the vote on the lent batches asks for it.

It costs one pass in a loop whose first attempt changes such a buffer for the first time. A buffer that first changes in
a later step which is then held keeps one update too many, as it did before.
