# A restart whose first step had fewer members was refused

**Found by** an independent model tester (core-n9).

**How it showed.** A script's update used `len(step.members)`, and a host died as the job restarted.
The job failed for state that it did not track, and it held none.

**Cause.** The first update was held against its record whenever the mean was alike, however many
batches were in it.

**Fix.** The record has that number. With another, the log says that the update is unchecked.

**Test.** `tests/pytorch/test_first_update.py`.
