# A culprit that left no line in the last start was no candidate

**Found by.** The accuracy benchmark.

**How it showed.** A restart moved the ranks, and a host then vanished. The verdict had its ranks and no host, or named nobody.

**Cause.** No line of the last start ties such a host to its new ranks. Its time-outs from the start before could even pass for a wait on a slow clock.

**Fix.** If files hold several starts, ranks timed out after the latest step, and the verdict would name no host, it lists those that ran and did not wait
with the rest. It is ambiguous, and there must be three at most.

| Of 500 generated restarts (seeds 0 to 499) | Exact | Culprit listed | Culprit left out | Sound hosts listed, in all |
|---|---|---|---|---|
| Before | 384 | 65 | 51 | 37 |
| No trouble within a minute of the last time-out | 384 | 100 | 16 | 62 |
| No trouble since the last step | 384 | 94 | 22 | 60 |
| The same, or a failure of its own since (kept) | 384 | 100 | 16 | 60 |

The first try trusts clocks to a minute, where the last has the whole time-out for room. The second lost six hosts that were killed at the last step.

**Cost.** Five verdicts that named no host now list only a sound one. In each, the culprit is a standby, and the listed host is the one that it replaced.

**What is left.** In ten of the 16 the culprit is such a standby. The other six have starts that cannot be told apart.

**Test.** `test_a_host_that_did_not_wait_in_the_last_start_is_a_candidate`, seen to fail without the fix.
