# A culprit that left no line in the last start was no candidate

**Found by.** The accuracy benchmark.

**How it showed.** A restart moved the ranks, and a host then vanished. The verdict had its ranks and no host, or named nobody.

**Cause.** No line of the last start ties such a host to its new ranks. Its time-outs from the start before could even pass for a wait on a slow clock.

**Fix.** If files hold several starts, ranks timed out after the latest step, and the verdict would name no host, it lists those that ran and have dated
no trouble since. It is ambiguous, and there must be three at most. It stays out of it if any host has dated a failure of its own since.

| Of 500 generated restarts (seeds 0 to 499) | Exact | Culprit listed | Culprit left out | Sound hosts listed, in all |
|---|---|---|---|---|
| Before | 384 | 65 | 51 | 37 |
| No trouble within a minute of the last time-out | 384 | 100 | 16 | 62 |
| No trouble since the last step | 384 | 94 | 22 | 60 |
| The same, or a failure of its own since | 384 | 100 | 16 | 60 |
| No trouble since, and nobody has failed since (kept) | 384 | 94 | 22 | 58 |

The first try trusts clocks to a minute, where the others have the whole time-out for room. The third also finds six hosts that were killed just after the last step.
But it listed a replaced host alone beside a standby's error, which `test_a_replaced_hosts_failure_is_not_the_last_runs` forbids.
On seeds 9,000 to 9,499, which were not used in this, the culprit is left out of 19 where it was of 37.

**Cost.** Five verdicts that named no host now list one that is not the culprit. In each, the culprit is a standby.

**What is left.** In eleven of the 22 the culprit is a standby. The rest have starts that cannot be told apart.

**Test.** `test_a_host_that_did_not_wait_in_the_last_start_is_a_candidate`, seen to fail without the fix.
