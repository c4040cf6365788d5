# A rehearsal that ended late could destroy a newer real file

**Found by.** A review of what a paused or replaced process can still do.

**How it showed.** A rehearsal replaces a file and is suspended. A real run writes that file. The rehearsal then puts the old
one back over it.

**Cause.** Nothing says who last wrote a file.

**Fix.** What is displaced is kept beside the logs, and the command says where. Telling writers apart by time was the first
idea, but a rehearsal's own log is written long after it is opened, and its ranks may wake after the real write.

**Test.** `test_a_rehearsal_that_ends_late_destroys_no_file_of_another_run`.

**Costs and limits.** The rehearsal's own versions stay on the logs' disk.

**What the first fix broke.** With no room for the second copy, nothing was put back (launch-p2). The original now comes first,
and one file's failure stops no other.

**Why the old file still goes back.** We tried noting a file's size and time once the rehearsal has closed it, and leaving alone one that
has changed since. That keeps the real run's file in place. But it also keeps the output of the rehearsal's own child, which was given the
open file. Both leave one announced `open`, the same inode, and a later change by a process that announces nothing. The second needs no other
run, so it is the likelier. `test_a_rehearsal_that_ends_late_leaves_a_newer_file_in_its_place` is an expected failure.
