# A disk that had been full made an old Xid convict again

**Found by.** An independent model tester, core-k8.

**How it showed.** The agent was restarted 10 s after room was made and the host released. It read the old line again, and
the host was quarantined again.

**Cause.** A write that failed was applied in memory and never tried again, since nothing had changed after it.

**Fix.** The spool knows that it is behind. About once a second it writes itself anew, with the agent's memory, if the disk
has room.

**Test.** `tests/agent/test_what_outlasts.py`.
