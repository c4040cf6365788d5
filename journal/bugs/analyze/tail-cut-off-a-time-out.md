# Logs that were cut by `tail` convicted a victim

**Found by.** An independent model tester (tools2-4, on 0.4.0).

**How it showed.** Rank 0 timed out, tried to save, and failed at that. `tail -n 50` kept only the later error, which
named its host.

**Cause.** The exit confirmed that the error was the rank's last, but nothing showed that it was its first.

**Fix.** `place/tails.py` knows a log that begins amid a traceback, or is as long as a victim's. An error with no step
above it is then a lead, if a rank elsewhere is not seen to wait.

**Test.** `test_an_error_whose_time_out_tail_has_cut_off_convicts_nobody` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** Equal lengths alone lost names in two small existing incidents, so it also takes a time-out or a
torn traceback. A log that alone is cut, exactly at the head of the second traceback, still looks whole.
