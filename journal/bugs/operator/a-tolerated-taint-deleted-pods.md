# Pods were deleted for a taint that they tolerated

**Found by** an independent model tester (reports-10).

**How it showed.** No job started, where admission adds the toleration.

**Cause.** The controller read only the Job's template.

**Fix.** It reads the pods' tolerations too.

**Test.** `test_a_toleration_that_admission_gave_the_pods_counts` in `tests/kube/test_policy.py`.
