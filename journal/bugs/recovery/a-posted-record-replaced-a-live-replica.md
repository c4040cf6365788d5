# A replica that a posted record had replaced trained on

**Found by** an independent model tester, as blame-5.

**How it showed.** With every agent cut off, a monitor posted a fatal record. The replaced generation committed 85 more steps.

**Cause.** Any fatal record was taken to mean that its replica could finish no step, so no `Withdraw` came first.

**Fix.** The record's plan goes with its verdict only if an agent has been heard since the record was made. Otherwise, and for any plan that comes later than its verdict, the replica is withdrawn first.

**Test.** `test_a_posted_record_replaces_no_live_replica_while_no_agent_can_hear_of_it` in `tests/decider/test_gate.py`, seen to fail without the fix, and the case.

**Cost.** A posted record's verdict waits for the next heartbeat of any host.

**Left.** If ranks outlive the record, and every agent is cut off between that heartbeat and the plan's commit, the replica still trains on. Withdrawing always would close that, and would part every dead GPU's verdict from its plan by two more rounds of the ledger and a heartbeat. That was not tried.
