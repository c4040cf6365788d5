# A rerun on a full disk held no copy of its checkpoint

**Found by** an independent model tester, as saves-11.

**How it showed.** A rerun began on a full disk and trained. The operator made room by deleting the earlier run's `step-*`. The job died, and the next began at step 0.

**Cause.** With no room, a lineage went on with no intent and no links.

**Fix.** A run that starts from another run's checkpoint is refused if it has no room to link it. A full restart of a job that holds its own copy still goes on.

**Test.** `StartsWithNoRoomForLinks` in `tests/rank/test_folder_model.py` is the old behaviour. `test_a_run_with_no_room_to_record_its_start_is_refused_and_changes_nothing` in `tests/rank/test_folder.py`.

**Cost.** A disk with no room for a few small files stops a new run, which could have saved nothing there.

**Not built.** Flat links in the earlier run's own folder would need no room. But a job would then write among another's files, and each slice would need a second layout.
