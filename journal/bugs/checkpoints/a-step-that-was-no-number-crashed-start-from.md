# A step that was no number crashed `start_from`

**Found by** a model that tested the check of `start_from` at a full restart, and wrote none of it. No release had it.

**How it showed.** Another program's folder held `global_step: None`, and the script gave `StartFrom(folder, step=0)`.
The job ended at its start with a bare `TypeError`. Before that check, it trained.

**Cause.** The check knows such a folder by its step, and read that also where the script had given one. Such a script
may give it just because the folder's own is of no use.

**Fix.** For that check, a step that is no number counts as none.

**Test.** `test_a_folder_whose_step_is_no_number_serves_if_the_script_gives_one`. The job that showed it trains again.
