# A save whose writer died was not repeated

**Found by** an independent model tester, as saves-12.

**How it showed.** The writer died at a checkpoint's step. Thirty steps later there was no checkpoint, and the log said nothing.

**Cause.** Only the writer awaited the slices, so its duty died with it.

**Fix.** Each twin remembers who was to complete the latest save. If that replica leaves, the lowest of the rest looks in the folder, and asks for another save unless it is complete.

**Test.** `test_the_job_saves_again_if_the_writer_dies_before_it_completes_a_save` in `tests/pytorch/test_writer_changes.py`.
