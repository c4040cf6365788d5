# Phases with names were skipped twice

**Found by** an independent model tester (clients-n9).

**How it showed.** A rerun of `job.phases(TASKS[counts.done:])` trained the next task in place of the job's.

**Cause.** Only an item that was a number was compared with the checkpoint's.

**Fix.** A hash of any item's text and numbers is kept, with the length of the list. A shorter list that would skip the job's item is
refused. The name alone would refuse replicas that each shuffle the same files.

**Tests.** `test_a_rerun_that_leaves_out_its_ended_phases_by_name_is_refused`.
