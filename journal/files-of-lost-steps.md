# Lightning's files from lost steps

## The problem

A full restart goes back to a state that does not know what `ModelCheckpoint` saved since. If the steps that are trained again give other names, as a score in the name does, the first files stayed for ever, beyond `save_top_k`.

## Options

All but the last were rejected by reasoning.

| Option | Against |
|---|---|
| Remove what the state does not name | A lost file may be the best model that the job ever had, a script's own save, or another run's |
| Hand lost files back to the saver, to rank | `best_model_path` would name weights of a history that was given up, perhaps for wrong numbers |
| Read the score from each file | They are large, and `save_weights_only` leaves it out |
| **Note each save with its score. At the end, remove a lost file if its saver holds `save_top_k` that are no worse** | Lost files stay while the job trains, and the notes take one small file for each save |

With no monitor, later counts as better. A file also stays if a link points to it, if one of its rivals is missing, or if any save under its name was better or was the script's own. Notes go under the job that began the training, so a fresh start in the same folder removes nothing of the run before.

## What we missed

A second reader found that notes hold whole paths, and travel with a copy of the folder. A copy that was rolled back would have removed the original's best file. Notes now go under the folder's path too, and a saver removes only within its own `dirpath`. The removals that [are put off](the-best-checkpoint-after-a-restart.md) travelled likewise, so a copy now forgets them.

## What is left

A lost file that would be among the best stays, on purpose. So do those of a run that died before its first checkpoint and was started anew, and all of them if the lead dies as training ends.
