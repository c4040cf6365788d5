# A stalled agent was named beside another host's fault

**Found by.** The developers, by a sweep that followed an independent model tester's core-b10.

**How it showed.** In 72 of 168 simulated pairs of a stalled agent and a fault elsewhere, the stalled agent's
host was named as silent.

**Cause.** A stalled agent is cleared by the job's going on, which the other fault prevented.

**Fix.** A host whose kernel answers is not named while another host that it waits with has trouble of its own
(`attribution/stalled_agents.py`). 44 of the pairs still name it.

**Test.** `tests/attribution/test_cuts.py`, the host whose kernel answers beside a fault.

**Cost.** A host whose processes have all frozen, beside another fault, is named only if it still holds the
job up after that fault's plan.

**What remains.** The other fault is out of sight, as a GPU that died with no record or a path that ends at
this host. Or its replica [sat out](a-stalled-agent-of-a-replica-that-sits-out.md), or a restart waits for
this agent.
