# An old gauge quarantined a released host again

**Found by** reading.

**How it showed.** DCGM shows a GPU's last Xid until it is restarted. A released host's agent came back with an empty disk, and took that for a new record.

**Cause.** Only the agent's memory knew that the gauge had been counted.

**Fix.** For its first ten minutes, an agent with no memory on a host that has been released does not convict on a gauge that it has not seen
clean. It tells of the line as one that the release may cover, and the host is fenced until it passes a diagnosis. The kernel's own record
of a new fault still convicts. Keeping gauges in the ledger was rejected, since orders would carry every released host's to all the others.

**Test.** `test_a_gauge_that_a_lost_disk_may_have_known_gets_a_released_host_tested` in `tests/pool/test_releases.py`, with its sound twins,
and the former expected failure.

**Cost.** A new fault that only such a gauge shows is left to the diagnosis.
