# A new writer listed no checkpoints

**Found by** an independent model tester, as record-4.

**How it showed.** After the writer's replica was replaced, `status` listed no steps, and `rollback` was refused until the next save.

**Cause.** A process told what is kept only at its claim and its saves. A twin that takes over does neither. The list also stopped at `keep_checkpoints`, though an earlier run's steps and those from before a rollback stay.

**Fix.** Whichever rank prunes lists the folder after its first step in that role, and every 5 s from then on, off the training thread. So it also takes up the pruning, and notices an operator's deletions. Other ranks withdraw their lists after 10 s. The list has every step of the history that is not due to be pruned.

**Test.** `test_a_twin_that_takes_over_lists_the_kept_steps` in `tests/pytorch/test_writer_changes.py`, and `test_all_that_is_kept_is_listed_though_an_earlier_run_or_history_wrote_it` in `tests/rank/test_folder.py`.

**Cost.** One rank lists the kept checkpoints' folders every 5 s.
