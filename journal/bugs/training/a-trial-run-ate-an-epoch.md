# After a `fast_dev_run`, the real run skipped its first epoch

**Found by** an independent model tester (scripts2-4).

**How it showed.** A run of one epoch trained nothing, and exited 0.

**Cause.** The trial's one batch ended its epoch, and the real run resumed from there. Only the data
set's length was compared.

**Fix.** A `fast_dev_run` has a folder of its own. A rerun with another length of epoch is refused.
A folder of 0.4.0 has no record of that, so its first rerun sets it.

**Test.** `test_lightning_leaves_a_trial_and_anothers_file_alone_and_keeps_its_epoch`.
