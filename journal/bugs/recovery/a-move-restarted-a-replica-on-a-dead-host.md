# A planned move restarted a replica on its dead or hung host

**Found by** an independent model tester, as an untried lead beside blame-1 to blame-16.

**How it showed.** A replica waited for its turn in an eviction, and its other host hung. It sat out, and was at once restarted on that same host. The restart ended the evidence. In virtual time the host was named only when the new ranks hung too, and the replica restarted twice.

**Cause.** A replica that did not train was taken to have nothing to wait for.

**Fix.** One that sits out for a host that would stay waits until it is back, or moves with that host's verdict. The turn's own patience bounds the wait.

**Test.** `test_a_move_restarts_no_replica_on_the_host_that_has_just_made_it_sit_out` in `tests/virtual/test_planned_work.py`, seen to fail without the fix.
