# A node's condition at the install blocked the start

**Found by** an independent model tester (site-5).

**How it showed.** A pod landed on a node with one of `controller.conditions`. It was neither used nor replaced.

**Cause.** With an empty ledger the controller touched no cordon, so as to release no old quarantine.

**Fix.** Only the cordons that were for a fault are left alone then.

**Test.** `test_a_condition_is_cordoned_before_the_first_job_and_no_old_fault_is_released` in `tests/kube/test_policy.py`, and the script under real kubelets.
