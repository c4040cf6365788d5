# Sound hosts were named for agents that had slept past the time-out

**Found by.** Runs with starved agents (K25, K26).

**How it showed.** A host was said to have been paused, or to have gone silent, while another fault held the job up.
With a dead path between two sleepers, the job restarted whole.

**Cause.** An agent whose stand-in slept too takes its host to have paused. A job that did not move counted against any
host whose agent alone was silent. And agents count only their waking time, so an old cut looked new.

**Fix.** A pause counts only if probes missed the kernel too. A host whose kernel answers must be waited for by a rank
in sight, is suspected with any like host that owes the same operation, and is excused by a mismatch. The kernel's count
of unacknowledged time dates a cut.

**Test.** `tests/virtual/test_starved.py`.

**What else was tried, and costs.** Of ten drawn runs that were known to go wrong with such sleeps, at least four still
name a sound host, mostly before its first step. Not counting the waits of ranks that load would mend those, but then a
host that really freezes as it starts is never named. That stays an expected failure.
