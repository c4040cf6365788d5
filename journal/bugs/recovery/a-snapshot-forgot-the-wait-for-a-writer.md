# A coordinator that started from a snapshot differed from one that replayed

**Found by.** `test_a_snapshot_at_any_slot_and_the_tail_equal_a_full_replay`, which failed for each of its three seeds.

**Cause.** The wait for a writer that has just fallen silent counts from when the coordinator learned of the last verdict. A replay
set that to the coordinator's start, and a snapshot left it at never. The test had not been run with that change.

**Fix.** It begins as the coordinator's start in both. The test is unchanged, and passes.
