# A doubt left one candidate

**Found by.** The project's own list of known bugs (B24 and B25).

**How it showed.** A log that lost its last lines, or a waiter that a monitor killed, gave `ambiguous` with one sound
host.

**Cause.** A list of one says that the trouble began there, which is what the doubt had just denied.

**Fix.** Such a host is the first lead of an `unattributed` verdict. [The decision](../../errors-at-second-hand.md) has
the options.

**Test.** `test_a_log_that_just_stops_is_no_complete_list_of_candidates` in `tests/analyze/test_look_alikes.py`, and
`test_a_monitors_kill_leaves_no_list_of_one` in `tests/analyze/test_second_hand.py`.
