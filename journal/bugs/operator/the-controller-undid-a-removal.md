# The controller undid `spares remove`

**Found by** an independent model tester (site-9).

**How it showed.** The host was a spare again within 8 s.

**Cause.** The controller adds each ready pod's host, and could not tell an operator's removal from its own of a host whose pod had gone.

**Fix.** `status` says who removed each host, and the controller adds back only its own.

**Test.** `test_only_a_spare_that_the_controller_removed_comes_back_with_its_pod` in `tests/kube/test_policy.py`, and the script under real kubelets.
