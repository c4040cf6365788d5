# Logs that were joined by `cat` made the sound hosts the candidates

**Found by.** An independent model tester (tools2-3, on 0.4.0).

**How it showed.** The next host's steps followed each time-out, and the hung host was "Not to blame".

**Cause.** Those time-outs count as gaps in the files. The rest is as for [a missing
log](a-missing-log-cleared-the-hung-host.md).

**Fix.** The same.

**Test.** `test_logs_that_are_joined_end_to_end_do_not_clear_it` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** The answer is true, but names nobody. Steps that begin again look like a restart, so we did not
try to split the file.
