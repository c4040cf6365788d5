# A job could not load its checkpoint after it had changed a group

**Found by** an independent model tester (clients-q4).

**How it showed.** An earlier phase had extended or popped a group. Each restart failed with "does not fit".

**Cause.** A group that matched none of the checkpoint's was kept, in case a rerun's script had added it.

**Fix.** If the script built the same groups as before, one whose parameters the job had in a group grows or goes. A rerun's new group
is still refused.

**Tests.** `test_a_group_that_training_has_extended_or_dropped_is_restored_so` and the test after it.
