# `why` called a quarantined host's old record unexplained

**Found by.** An independent model tester, tools-n8.

**How it showed.** After its agent restarted, the Xid showed under a later incident.

**Cause.** Each new agent tells of a fatal record again, in the epoch of the moment.

**Fix.** A fault that a host tells of after an earlier incident set it aside is not counted as unexplained. `events` still
lists each telling.

**Test.** tools-n8, in CI.
