# An old log that somebody unpacked quarantined a sound host

**Found by.** An independent model tester, launch-m3.

**How it showed.** `zcat kern.log.4.gz >kern.log.4` brought back a month-old Xid at the next rotation. The fix for launch-9
had brought this in.

**Cause.** Rotated files were ordered by their times alone.

**Fix.** They are walked by name, newest first, and the walk ends at the cursor's file or at the first that is older. Of
counted and dated names, only the commoner kind is read.

**Test.** `tests/agent/test_rotated_host_logs.py`.
