# A late kill got its victim convicted

**Found by.** A model that put back eased tests (K100).

**How it showed.** Five expected failures had become tests that assert the wrong answer, and two inputs had their kill
moved earlier. With one of those inputs back, the host that faulted on a dead peer's memory was named.

**Cause.** A kill long after the last step may be a monitor's, so it was dropped, and the memory error stood alone.

**Fix.** If the killed host did not time out with the rest, both are candidates.

**Test.** `test_a_fault_on_a_peers_memory_convicts_nobody_beside_a_kill_that_is_reported_late`. The first assertion,
that only the killed host is named, is an expected failure in `tests/analyze/test_open.py`, with the other five.

**Still open.** In each of those five, a sound host and a faulty one leave the same files. [Naming only the killed host was tried](answers-that-the-files-cannot-settle.md).
