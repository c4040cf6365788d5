# A resize skipped samples of a script with its own data

**Found by** an independent model tester (record-5).

**How it showed.** Each replica kept its place in a `Counts`, and `step.batch` only seeded dropout. A
resize from 3 to 2 skipped 91 of 329 samples. So did a later loop that divided its data by replica.

**Cause.** Twins agreed because a repeat is lent the `Counts`, any read of `step.batch` was taken for
reading data by it, and only the running loop was judged. A rerun at another size had the same holes.

**Fix.** [One fact](../../any-replica-any-batch.md), which each loop earns. The resize is refused, and
so is a later loop that a resized job could not train rightly, before its first update.

**Test.** `tests/pytorch/test_own_data.py`, which counts samples.
