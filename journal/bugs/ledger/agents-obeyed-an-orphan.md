# Agents obeyed a record that a `recover` had given up

**Found by.** An independent model tester (quorum-4).

**How it showed.** A coordinator that had been cut off held a `stop` that the rest went on without. Hosts reached it before
its peers did, and killed their ranks.

**Cause.** A coordinator with no quorum still answered heartbeats with orders, an agent took any higher slot, and only three
agents were told of a `recover`.

**Fix.** A coordinator sends a lagging agent orders only while a majority has echoed a recent ping of its own. Every agent is
told of a `recover`. Orders list the marks of their history's `recover`s, and an agent refuses a list that does not continue
the one that it holds.

**What else was weighed.** `has_quorum` is not enough, since a process that thaws reads old pings. Nor is either half alone:
an agent may have missed the `recover`, and orders may lie in a socket's buffer through a partition. One number for the
incarnation fails where both histories have a `recover`.

**Cost.** An agent that has missed orders, or has restarted, waits for a majority to get them. Ranks that run are not
touched.

**Test.** Three tests in `tests/ledger/test_given_up.py`, from `test_a_coordinator_that_is_cut_off_gives_no_orders` on.
