# A broken node's pod held the job for good

**Found by** an independent model tester (site-3).

**How it showed.** With no spare, a node lost a GPU and was cordoned. Its pod stayed, so none came on the free node.

**Cause.** The controller deleted only pods with no place. The host kept its place until a plan, which needed the spare that only the deletion would bring.

**Fix.** A quarantined host of a job that is held, and may restart, no longer counts as working.

**Test.** `test_a_quarantined_holders_pod_makes_way_once_the_job_waits_for_a_spare` in `tests/kube/test_policy.py`, and the script under real kubelets.
