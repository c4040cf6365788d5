# A dead node kept the Job from completing

**Found by** an independent model tester (site-10).

**How it showed.** The job had ended, and one pod stayed `Terminating`.

**Cause.** Only its kubelet confirms a pod's end, and a Job waits for every pod.

**Fix.** Once the job is over, a pod that has outlived its grace on a node that is not ready is deleted by force.

**Test.** `test_a_pod_on_a_lost_node_is_deleted_by_force_after_the_job_and_its_grace` in `tests/kube/test_policy.py`, and the script under real kubelets.
