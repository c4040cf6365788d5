# A plan picks a spare on the cut-off side

**Found by** an independent model tester (core-b15).

**How it showed.** A rack with two placed hosts and a spare lost its uplink. The verdict said that the two could reach only that
spare, and the plan gave it a place. It took a second verdict and a second restart.

**Cause.** A spare was ready on its own word. Nothing asked whether the job could reach it.

**Fix.** While a probe fails to reach a host that is heard, or a host waits to return, three hosts that train knock at each spare. One that most of them cannot reach
is not ready, and the knocks go on until it answers (`recovery/stranded.py`).

**A hole in that fix.** Only ready spares were knocked at, so one whose agent restarted was placed before its first knock. An independent model tester showed that (verdicts-f3).
Every spare is now knocked at, and one that joins the pool during a cut waits for its result.

**What was rejected.** Barring the hosts on the verdict's side, since a spare is on it only if it happened to be a witness, and the next refill has no verdict. Probes, since a failed one is
evidence, and would have changed which side counts as the larger. Knocking all the time, for its cost to every healthy job.

**Test.** `tests/decider/test_spares.py`, seen to fail without the fix, and the case core-b15.

**A cut that takes only spares** casts doubt on nothing, so there is now also one round of knocks every 15 s. It strands only a spare that has answered
before, or a firewall that drops knocks would leave a healthy job with no spares. `start` takes last those that were stranded as the job before ended. Two more tests in
that file were seen to fail without this.

**Limit.** A spare that is needed before the next round still gets its place. That is then a fault of its own, with its own verdict. Knocking before each plan would close
this, but would hold every plan for a heartbeat, and the cut could still come a moment later.
