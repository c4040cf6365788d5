# A zombie can remove a later lineage's records of collectives, and those records are pickles

**Found by** a model that read every new deletion for what a zombie would do with it. Both bugs are open, and came with the adapters' real collectives.

**Cause.** `Meetings.begin_training` removes every folder beside its own, and goes by its own view, which may be old. `_of_a_trial` does the same for `fast_dev_run`.
No checkpoint is in those folders. The deletion was shown in a unit test. What it does to a running job was not tried.

The records are also read with `pickle.loads`, so the folder's writers are trusted, which the page on security does not say.

**Fixes to try.** Remove only lower lineages. Keep values in the format that the tracked state uses, or have ranks sign each record.

**Test.** `tests/integrations/test_meeting_files.py`, an expected failure, for the first.
