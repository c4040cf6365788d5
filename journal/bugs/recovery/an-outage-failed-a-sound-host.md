# A host that had no orders failed for not ending its ranks

**Found by** an independent model tester, as core-q5.

**How it showed.** A host that had been swapped came back during a quorum outage of 620 s. It was drained, since "its ranks could not be ended".

**Cause.** With no quorum an agent is heard, and gets no orders. Its ten minutes ran from the moment that it was heard.

**Fix.** They begin once its heartbeat shows the latest plan, or the record that halted it. A later plan does not start them again.

**Test.** `test_that_time_begins_only_once_its_agent_has_the_order_to_end_them` in `tests/pool/test_conductor.py`, seen to fail without the
fix, and the case.
