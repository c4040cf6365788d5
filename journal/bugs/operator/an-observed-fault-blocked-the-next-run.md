# An observed fault blocked the next run

**Found by** an independent model tester (site-6).

**How it showed.** After a fault under `observe_only`, the next run's `start` was refused without end.

**Cause.** The coordinators give no place to a host with a fatal record. The controller looked only at standings, which such a record does not change.

**Fix.** An idle host with such a record is left out of `start`, and is cordoned unless the run only observes.

**Test.** `test_a_host_whose_fault_was_only_observed_gets_no_place_in_the_next_run` in `tests/kube/test_policy.py`, and the script under real kubelets.

**What failed.** At first the cordon was lifted as the next job began, since `hosts` left out a host that the job does not know. It now lists those with a fatal record.
