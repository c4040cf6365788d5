# A host that had yet to time out was named beside a dead one

**Found by.** The project's own list of known issues.

**How it showed.** Peers failed to reach a dead host within seconds, and the logs were taken then. Another host was still waiting in silence, and both were named.

**Cause.** Hosts whose logs stop together shared the verdict. But a failed path comes long before the time-out, so a second silence shows nothing.

**Fix.** If peers failed to reach only some of the silent hosts, the verdict is ambiguous, with those first.

**What else was weighed.** Naming only the unreachable host is sharper, but leaves out a second dead host that no peer happened to be connected to.

**Test.** The first two tests of `tests/analyze/test_candidates.py`.
