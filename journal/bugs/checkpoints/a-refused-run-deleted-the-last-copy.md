# A refused run deleted the last copy of a checkpoint

**Found by** an independent model tester, as saves-10.

**How it showed.** An operator deleted the earlier run's `step-*` folders once the next run had started, as the manual allows. That run was then refused, and the one after it trained from step 0.

**Cause.** A refused run removed its links to its parent, without asking whether they were the last.

**Fix.** Links are never removed before their lineage has a later checkpoint. To ask first would not do, since the operator may delete just afterwards. The removal had also made the advice for a damaged checkpoint work, so a run that gives that advice now marks its links as `unread`. Links count once their owner has no complete checkpoint left. Before, any `step-*` folder hid them, even one that held only a late file.

**Test.** `DropsItsLinksIfRefused` in `tests/rank/test_folder_model.py` is the old behaviour, which the model finds now that it has deletions. `test_a_late_file_in_a_deleted_steps_folder_does_not_hide_the_last_links` in `tests/rank/test_folder.py` has the last part.

**Cost.** A refused run's links stay, and with them one checkpoint's room.
