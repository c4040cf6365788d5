# Ports that went down together counted against the last one back

**Found by** an independent model tester, as core-n2.

**How it showed.** Two hosts' training ports went down in one instant, twice. One was back each time after 6 s. The other was drained.

**Cause.** A coordinator knew which hosts had gone away together only by their silences, and heartbeats use another network.

**Fix.** It also dates each port that a heartbeat says is down.

**Test.** `test_ports_that_go_down_together_*` in `tests/pool/test_offences.py`, seen to fail without the fix, and the case.
