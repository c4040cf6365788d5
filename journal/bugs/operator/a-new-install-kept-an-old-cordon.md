# After a new install, `release` left a node cordoned

**Found by** an independent model tester (site-8).

**How it showed.** The ledger outlived the install, and released the host. Its cordon stayed.

**Cause.** A cordon's owner is named after the install, since a new one may have a ledger that knows of no old fault.

**Fix.** A new install takes over its release's cordon if its ledger has that fault, or if the cordon was only for a condition.

**Test.** `test_a_new_install_takes_over_the_cordon_of_a_quarantine_that_its_ledger_has` in `tests/kube/test_policy.py`, and the script under real kubelets.
