# A resumed Lightning experiment overwrote or deleted another's checkpoint

**Found by** an independent model tester (scripts2-2).

**How it showed.** Two experiments shared a `dirpath`, and one's only file ended up with the other's
model.

**Cause.** The names that were taken were listed once, at the folder's first run.

**Fix.** Each save looks at the disk. A name is taken if its file is there, and the job has no note
of saving it.

**Test.** `test_lightning_leaves_a_trial_and_anothers_file_alone_and_keeps_its_epoch`.
