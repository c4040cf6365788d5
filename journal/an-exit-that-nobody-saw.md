# An exit that nobody saw can count as a kill

**Found by.** The developers, by reading (K52).

**How it showed.** The process that waits for a rank is killed, and the rank later ends without a word. A
script that the watcher saw finish now counts as finished. One that leaves by `os._exit(0)` counts as killed.

**Cause.** Its status went with the process that waited for it.

**Fix.** None. A kill of both at once, which is the usual way to lose that process, leaves the same traces.

**Test.** `tests/agent/test_trust.py`, the exit that nobody saw. The second half is an expected failure.
