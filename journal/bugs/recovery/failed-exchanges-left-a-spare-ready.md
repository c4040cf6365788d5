# A struck host whose exchanges all failed stayed a ready spare

**Found by** an independent model tester, as core-p2. [A fix](both-partners-behind-one-bad-switch.md) had caused it, and it was never released.

**How it showed.** A host's adapter dropped large packets. Its diagnosis was inconclusive, and the next plan gave it a place.

**Cause.** We took it that an inconclusive host is fenced and tried again. A struck host, or one in a burn-in, is tested unfenced.

**Fix.** That conclusion now fences its host until it passes.

**Test.** `test_a_host_that_was_tested_unfenced_*` in `tests/pool/test_offences.py`, seen to fail without the fix, and the case.
