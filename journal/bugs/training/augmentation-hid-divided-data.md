# Augmentation hid divided data from a standby's check

**Found by** an independent model tester (steps-11).

**How it showed.** A script divided its files by `job.replica`, and added fresh noise. After one kill,
half of the files were never trained on again.

**Cause.** The noise made the loop unverified before twins were compared, and only a difference between
twins was refused.

**Fix.** A loop must [show](../../any-replica-any-batch.md) that any replica can train any batch. That
also refuses a sound script with such noise, if it reads `job.replica` before its first update.

**Test.** `test_a_standby_is_refused_before_any_update_if_replicas_have_their_own_samples`.
