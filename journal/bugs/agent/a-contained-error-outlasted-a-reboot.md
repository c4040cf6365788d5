# An Xid 94 from before a reboot convicted a sound host

**Found by.** An independent model tester, core-k6.

**How it showed.** A script's own CUDA error after a reboot was called a hardware fault.

**Cause.** The agent's memory dated the record by the old boot's uptime, so its age was negative for as long as that boot had
lasted.

**Fix.** A reboot clears both things that the memory dates by uptime: that record, and ports that are down.

**Test.** `tests/agent/test_what_outlasts.py`.
