# A GPU that died at boot was missed if the kernel's log was a file

**Found by.** K51, from the list of known bugs.

**How it showed.** After a reboot such a log was read from its end.

**Cause.** Only the kernel's buffer was searched for this boot's records.

**Fix.** The agent reads on from its old cursor, and takes the GPU's lines after the last `Linux version`. Reading all of
them would convict a host that was repaired between two boots.

**Test.** `tests/agent/test_rotated_host_logs.py`.
