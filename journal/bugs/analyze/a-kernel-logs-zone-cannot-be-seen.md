# A kernel log's zone cannot be seen

**Found by** the project's own benchmark (K55). **It is open.**

**How it shows.** An old fatal record convicts its host, if the kernel log's zone moves it to the
minute of the stall and nothing else explains the failure.

**What was tried.** A dated record was made to convict only where its host's ranks ended unlike the
rest. That passes the test. It also leaves a dead GPU ambiguous whenever its rank times out like the
others, which is the usual case: one of the 45 reference incidents, and eight tests, went wrong.

**Why no fix is possible.** Those incidents have the very files of this one: a record with no zone
and no process, at the time of the stall. The same holds for a fatal PCIe error of a device that no
line identifies. A record that names a rank's process does not depend on its date.

**Test.** `test_an_old_record_that_the_kernel_logs_zone_moves_to_the_stall` in `tests/analyze/test_open.py`, expected to fail.
