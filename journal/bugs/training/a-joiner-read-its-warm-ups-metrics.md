# A process that joined at a loop's end read its warm-up's metrics

**Found by** an independent model tester (clients-t10).

**How it showed.** After one kill, a worse model replaced the best export. The lines after the loop tested `step.shared`, and only the
replacement took the branch.

**Cause.** Its `step` was still the warm-up's, with the means of an earlier step.

**Fix.** When a loop ends by its total or a stop, a last `step` that is not the job's gets that one's `number` and `shared`.

**Options.** Making it raise would cost a restart, though the job's state has the right values. `committed` stays false.

**Tests.** `test_a_process_that_joins_at_a_loops_end_finds_its_last_steps_metrics`.
