# An Xid 94 from before a reboot convicted a sound host

**Found by.** An independent model tester, core-k6.

**How it showed.** A script's own CUDA error after a reboot was called a hardware fault.

**Cause.** The agent's memory dated the record by the old boot's uptime, so its age was negative for as long as that boot had
lasted.

**Fix.** A reboot clears both things that the memory dates by uptime: that record, and ports that are down.

The tester's script still failed, since only its uptime goes back, as when a container
is made anew. So a record from the future explains nothing either.

**Test.** `tests/agent/test_what_outlasts.py`.
