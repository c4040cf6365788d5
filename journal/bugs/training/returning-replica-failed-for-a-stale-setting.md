# A replica that was back from a pause failed for a setting that one step would renew

**Found by** an independent model tester (torch-p6). The [witness on a
return](counter-fell-behind-while-sitting-out.md) caused it.

**How it showed.** A script sets a temperature from `job.step` after each committed step. One pause
of 3 s gave a `WitnessError`, a strike for a sound host and a parked replica. Before, one stale
gradient had counted.

**Cause.** A new process has just run the lines before its loop, and a returning one has not. Both
were ended at their first difference.

**Fix.** A returning process commits its witness step though it differs, with its gradient left out.
A twin repeats its next batch before that counts, and only a difference there ends it.

**Cost.** Twins wait for the test of the first batch, and for two passes in the next step.

**Test.** `test_a_setting_that_each_committed_step_renews_costs_a_returning_replica_no_restart`.
