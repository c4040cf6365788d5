# Phases were counted through a progress bar

**Found by** an independent model tester (clients-t12).

**How it showed.** With `enumerate(tqdm(job.phases(...)))`, a restart wrote the last stage's weights under the first stage's name.

**Cause.** Only the direct holders of the phases were looked at.

**Fix.** The generators that were given them are followed up the stack. A running generator shows the collector none of its variables, so
its frame is read.

**Options.** One that calls `job.steps` or `job.phases` itself may yield steps, and to count those is sound. It is not followed.

**Tests.** `test_phases_are_not_counted_through_a_progress_bar`.
