# A syntax error looked like a log that `tail` had cut

**Found by.** An independent model tester, in a reading of the fixes that followed 0.4.0.

**How it showed.** One host's script did not compile. 0.4.0 attributed that host, and the fixes that followed listed it
as the last of four. No release has this bug.

**Cause.** Python prints no heading above that error, so the log seemed to begin amid a traceback.

**Fix.** A place that is in no function is the head of an error.

**Test.** `test_a_scripts_syntax_error_has_no_heading_and_is_no_tail` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** A whole log is still taken for a tail if a warning quotes a frame in its first three lines, or if
it is exactly as long as a victim's. Its host is then a candidate or a lead.
