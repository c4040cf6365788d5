# A pod's short grace stopped the whole job

**Found by** an independent model tester of the fix for [deleted pods](a-deleted-pod-got-its-node-named.md). No release had it.

**How it showed.** Under real kubelets, `kubectl delete pod --now` stopped an elastic job that had a ready spare. Every rank started twice more, and it trained again after 28 s. 0.4.0 restarted one replica.

**Cause.** The controller took a pod with no eviction at three quarters of its grace for one whose eviction had been refused. With a grace of a second, or after the controller was down, it had never asked.

**Fix.** It remembers which leaving pods' evictions were refused, and stops the job only for those. A new controller asks again first.

**Test.** `test_a_pod_that_is_first_seen_late_in_its_grace_is_evicted_and_stops_nothing` in `tests/kube/test_policy.py`, and `test_a_deleted_pod_stops_the_job_only_once_its_eviction_has_been_refused` in `tests/kube/test_refusals.py`.

**Not chosen.** Asking for the eviction and marking the Job in one look needs no memory, but a second deletion just after it would find the mark and stop the job.
