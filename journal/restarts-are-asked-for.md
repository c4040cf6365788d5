# A restarted script that does not resume

A site used to restart an unchanged script by default. One that never loads its checkpoint then began at
step 0, and replaced the checkpoint of step 340 with one of step 70. The restart had destroyed work
that the fault had not.

| Option | Why it lost, or won |
|---|---|
| Restart no unchanged script unless asked | Lost at first: most scripts do resume, and a site that does not restart them idles after every fault. Chosen in the end |
| Refuse a save until something has been loaded | A sound script whose first life saved nothing has nothing to load, and one that loads pretrained weights passes without having resumed |
| Keep a copy before every first overwrite after a restart | Safe, but a sound script leaves a checkpoint's worth of disk behind at each restart, until the disk is full |
| Keep it unless this process has loaded one from the same folder that is at least as new | Built, released, and removed |

## Why moving checkpoints aside was removed

It failed both ways in fresh trials. A script that does resume, and rotates its weights by listing
their folder, met our `before-restart-1` there and raised in every later life. And a script whose
`torch.load` failed had still opened the file, which counted as resuming, so its checkpoint of step
90 was replaced by one of step 10. No rule over file accesses can tell whether a script resumed.

The user knows. So `max_full_restarts` is 0 for an unchanged script unless its file says otherwise,
as `--max-restarts` is for torchrun. The cost that had ruled this out, an idle site, is met by saying
so twice: when `init` writes the file, and when the job is held. `resume` restarts it once.

## How it had worked

Comparing ages is what separates the cases. Pretrained weights are older than the checkpoint, so
loading them excuses nothing. A script that resumed from `last.pt` may replace an older `best.pt`.
Where the rule errs it keeps too much: a script that resumes from one folder and overwrites another
leaves one copy for each restart.

**Seeing the write.** Wrapping `torch.save` and the distributed checkpoint's writer was the first
idea. It misses the two commonest careful forms: `torch.save(state, open(path, "wb"))` has emptied
the file before the wrapper runs, and a save to a draft loses the old file in `os.replace`. Python's
audit events show both, whichever library is behind them. Replacing `builtins.open` would too, but
changes how it binds as a class attribute.

The hook is installed only in a restarted life. It is called for every audited event, `id()`
included, so its cost was measured: best of five, in CPU time, on one busy machine.

| | No hook | A bound method | A plain function |
|---|---|---|---|
| A training step of a tiny model | 1.00 | 1.01 | 0.99 to 1.02 |
| `open` and `close` | 1.00 | 1.4 | 1.3 |
| `copy.deepcopy` of that model, which calls `id()` throughout | 1.00 | 2.3 | 1.5 |

**Keeping it.** The old file is renamed, so a terabyte costs no time. A hard link would not do, since
`torch.save` truncates the same inode. A folder beside it, rather than a suffix, leaves a distributed
checkpoint loadable, and out of reach of a pattern such as `ckpt*`.

Two things went wrong on the way. The distributed checkpoint removes `.metadata` before it renames
the new one in, and failed when we had already moved it, so an empty file is left for it to remove.
And a second job in the same folder found `before-restart-1` taken, took that for another rank's
work, and would have overwritten. It now goes on to the next name.
