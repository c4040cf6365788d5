# A sum that was known to be wrong was applied

**Found by** a reading of the manual (K10).

**How it showed.** The third wrong sum of a step counted, and a step with a sparse gradient had no
check.

**Cause.** The count of tries also turned the check off.

**Fix.** The rank ends instead. Sparse gradients are folded linearly, so their sums are checked too,
unless one tensor is sparse in only some twins. Since a false alarm now costs a process, a norm that
underflows is raised to its tensor's peak.

**Test.** `test_a_sum_that_keeps_coming_out_wrong_is_never_applied` and
`test_the_sum_of_a_step_with_a_sparse_gradient_is_checked`.
