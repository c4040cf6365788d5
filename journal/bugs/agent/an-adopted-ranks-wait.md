# An agent that had adopted its ranks could not see their waits for files

**Found by.** A model's review of the manual (X24).

**How it showed.** By reading: after an agent's restart, a wait for a file would get its host named.

**Cause.** `/proc/PID/syscall` needs leave to attach, which Yama gives only to ancestors and root.

**Fix.** `/proc/PID/wchan` needs only leave to read, and shows waits for a page, a pipe, a lock, NFS and FUSE, though
with no path.

**Test.** `tests/agent/test_waits.py`, for pipes.

**What else was tried, and costs.** Giving the unit `CAP_SYS_PTRACE` would hand it to every script too. A wait for a
loader's workers is still unseen.
