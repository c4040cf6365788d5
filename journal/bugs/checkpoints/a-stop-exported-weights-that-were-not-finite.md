# A stop exported weights that were not finite

**Found by** an independent model tester (leads-5).

**How it showed.** NaN weights replaced the last epoch's export.

**Cause.** Any failed last save let the script export, though only broken storage leaves something worth it.

**Fix.** It may only if its state is finite.

**Tests.** `test_a_stop_exports_no_weights_that_are_not_finite`.
