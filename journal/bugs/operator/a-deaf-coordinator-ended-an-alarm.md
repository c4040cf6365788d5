# A coordinator that heard no host called a standing alarm over

**Found by.** An independent model tester, tools-n4.

**How it showed.** Checkpoints failed for good. One coordinator sent the all-clear, and another raised it again, every 46 s.

**Cause.** An earlier fix lets any coordinator take over a hook that is left undone. Each judged an alarm's end by its own
hearing, and hearing nothing looked like health.

**Fix.** A deaf coordinator raises and ends nothing. One that misses any host with ranks does not end the alarm on
checkpoints, since only the writer tells of it.

**Test.** `test_a_coordinator_that_misses_a_host_does_not_call_failing_checkpoints_over`, and tools-n4.

**Costs and limits.** That all-clear waits while a host's agent is down.
