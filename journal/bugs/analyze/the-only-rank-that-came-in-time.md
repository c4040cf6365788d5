# The host whose rank came in time was named

**Found by.** An independent model tester (reports-2, on 0.4.0).

**How it showed.** All ranks but one were late. That one timed out, its launcher ended its neighbour, and the neighbour
was named.

**Cause.** The late hosts' lost connections counted as waits. Only a host with no waiting rank was asked whether it had
given up.

**Fix.** If a rank on the accused host timed out, every other waiter must have timed out too, or lost it at once.

**Test.** `test_a_host_that_lost_its_peer_long_after_a_time_out_was_not_waiting` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** With no dates, a hung rank whose peers only lost their connections is a lead.
