# A pod that was deleted as it started kept its GPUs

**Found by** an independent model tester (site-12).

**How it showed.** It ran on for its whole grace.

**Cause.** A container's first process drops a SIGTERM for which it has no handler yet.

**Fix.** The controller's answer says whether the pod is being deleted. Setting the handler sooner would only have narrowed the window.

**Test.** `tests/kube/test_missed_news.py`, and the script under real kubelets.
