# A log that was rotated while nobody read it lost a fatal record

**Found by.** An independent model tester, launch-9.

**How it showed.** With the agent down, `copytruncate` or two renames hid an Xid 79. The spare stayed ready, and nothing said
that lines were skipped.

**Cause.** A cursor was an inode and an offset. A truncated file grows past the offset again, and the follower went from its
own file straight to the newest. A running agent had the same blind spot, and missed a monitor's file that was written anew
and no shorter.

**Fix.** A cursor also holds a checksum of the 512 bytes before it, and each read checks them. If they have gone, the
follower looks for them in the rotated files, and reads all that were written later. What is gone, compressed or unreadable
gets a `skipped` event. The first version still lost lines if the log had been empty, since there are then no bytes to check;
a newer rotated file shows that case.

**Test.** `tests/agent/test_rotated_host_logs.py`.

**Costs and limits.** Each read fetches 512 bytes more. A running agent does not report a
truncation that left no copy, since monitors rewrite their files in that way.
