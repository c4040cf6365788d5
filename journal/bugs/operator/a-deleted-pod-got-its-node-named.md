# A deleted pod got its sound node named

**Found by** an independent model tester (site-4, site-4r).

**How it showed.** `kubectl delete pod` under an unchanged script gave the verdict that all waiting ends at that node.

**Cause.** Only an eviction told the coordinators of a deletion. None was asked for if the script may not restart, and it was refused if no spare came.

**Fix.** A job whose deleted pod's work cannot move is stopped before that pod leaves: at once if it may not restart, and otherwise at three quarters of the grace. It starts again once it has pods, if it may.

**Test.** `test_a_deleted_pod_stops_a_job_that_allows_no_restart_before_it_leaves` and the two after it in `tests/kube/test_policy.py`, and the script under real kubelets.

**Cost.** A job that allows no restart now fails, where it was held. Under `observe_only` nothing is stopped, so the node is still named as an origin.
