# A total that was added up from `job.step` grew

**Found by** an independent model tester (clients-q7).

**How it showed.** With `total = job.step` before the phases and `total += 20` in each, a restart at step 30 ended at 70 of 60.

**Cause.** Only a shortfall in a new process's first total was carried to later ones.

**Fix.** Any difference is, for [a variable that is only added to](added-totals-fell-short.md). It must be set outside the script's loops,
since one that is set from `job.step` in each phase needs no correction.

**Test.** `test_a_total_that_is_added_up_from_the_step_does_not_grow`.
