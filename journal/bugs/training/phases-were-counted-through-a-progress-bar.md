# Phases were counted through a progress bar

**Found by** an independent model tester (clients-t12).

**How it showed.** With `enumerate(tqdm(job.phases(...)))`, a restart wrote the last stage's weights under the first stage's name.

**Cause.** Only the direct holders of the phases were looked at.

**Fix.** The generators that were given them are followed up the stack. A running generator shows the collector none of its variables, so
its frame is read.

**What the fix broke.** A generator may yield steps, and to count those is sound. We first let off only one that names `steps`, and an
independent model tester had a helper call that (torch-u3). Now only one that yields the very items that it is given is followed.

**Tests.** `test_phases_are_not_counted_through_a_progress_bar`.
