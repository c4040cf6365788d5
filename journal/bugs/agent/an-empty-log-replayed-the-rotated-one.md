# A first agent on an empty log read all of the rotated one

**Found by.** An independent model tester, core-q2.

**How it showed.** A logger wrote one more line to `kern.log.1` before it moved over. An agent then started on the empty `kern.log`,
and the first harmless line got its host quarantined for an Xid of a month before.

**Cause.** An empty file has no bytes to know a place by, so any rotated file that was written after it counted as unread.

**Fix.** A reader with no bookmark then begins at the end of that rotated file, where a running one would be. An unpacked copy also
keeps its file's time, or a bookmark in it was not found again.

**Test.** `test_a_first_reader_of_an_empty_log_skips_what_the_rotated_one_held`, and core-q2.

**What else was weighed.** Noting the time of the agent's start is less code, but fails if the logger adds to the old file after it.
