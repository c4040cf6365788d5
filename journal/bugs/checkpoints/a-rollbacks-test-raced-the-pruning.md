# A rollback's test raced the pruning

**Found by** a model that was mending steps, when `test_a_rollback_outlasts_a_kill_and_deletes_no_later_checkpoint` failed once with five jobs on four cores.

**How it showed.** No plan followed `rollback`.

**Cause, by reading.** The test names the third latest of five kept steps while the job saves every two seconds. A command that takes six seconds to start names a pruned step, which is rightly refused.
The command's own words were not kept, so this is not proved.

**Fix.** The job holds still in a step from when the test picks the checkpoint until the plan. Every assertion stays.
