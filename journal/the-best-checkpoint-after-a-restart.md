# The best checkpoint after a restart

## The problem

A trainer's state names its best checkpoint so far, and rotation removes that once there is a better one. A full restart goes back to a state that names the removed one. If the repeated steps are no better this time, the job ends by loading a file that is gone. Under both `Trainer` and Lightning, it then failed through three restarts and gave up.

## Options

| Option | Outcome |
|---|---|
| Spare what was best at the last two periodic checkpoints | Our first mend, for `Trainer` alone. It missed rollbacks, and checkpoints out of turn |
| Move removed files aside, and put them back at a restart | Reasoned only. The visible folder would be as under DDP, but a restart would have to write to it, beside zombies |
| Put off each removal while one of the job's checkpoints lies in the steps for which the state named that file | Chosen. `integrations/rotation.py` serves both adapters |

A checkpoint is written in the background, so it may have no folder yet. The next periodic step therefore counts as one, and the latest removal waits for the one after it. That leaves one or two more files for each checkpoint that the job keeps. All go when training ends.

## What is left

- Files that were saved in the lost steps stay, unless the same names are saved again. No state knows of them.
- A name that was saved again, and a rollback after training, were [mended later](bugs/checkpoints/the-best-file-held-other-weights.md).

Our first test saw no fault, because Lightning takes `val_check_interval=1` for 1.0 when it decides where to save.
