# Two hosts that gave NaN agreed with each other

**Found by** an independent model tester (numbers-19).

**How it showed.** They outvoted a sound tester, and the weights became NaN.

**Cause.** Any two results that are not finite agree, and the first pair that agreed was right.

**Fix.** A finite result outweighs any number that are not. Two more ways in are closed: most
replicas giving NaN with no `GradScaler`, and more than four spikes in one step, of which the fifth
went untested.

**Test.** `test_two_results_that_are_not_finite_outvote_nobody` and
`test_more_spikes_than_can_be_tested_at_once_are_all_replaced`.
