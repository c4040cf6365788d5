# With a log missing, the host that hung was cleared

**Found by.** An independent model tester (tools2-2, on 0.4.0).

**How it showed.** A sound host's log was not collected. It was the only candidate, and the hung host was "Not to
blame".

**Cause.** One rank's time-out spoke for its whole host, and a gap in the files was enough for a list of candidates.

**Fix.** Hosts with nothing against them but missing lines are leads, and so is a host with a rank that is not seen to
wait. Such a verdict clears nobody.

**Test.** `test_a_missing_log_does_not_clear_a_hung_ranks_host` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** A dead host whose log or dump could not be collected is the first lead, and no longer the only
candidate.
