# A node with a slow clock lost its logs in a shared folder

**Found by.** The project's own notes (K49).

**How it showed.** Its folder was left out as an earlier job's, though that job was hours before.

**Cause.** Any folder that ended a minute before the last job began was dropped.

**Fix.** One that is some rank's latest stays if it is nearer to the last job than to the one before.

**Test.** `test_a_node_whose_clock_is_slow_keeps_its_logs_in_a_folder_that_jobs_share`.
