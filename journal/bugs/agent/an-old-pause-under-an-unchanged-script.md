# An agent's old pause was blamed for a later failure

**Found by** an independent model tester, as verdicts-9.

**How it showed.** An agent was paused for longer than the time-out, while an unchanged script trained on. When a rank on another
host was killed 120 steps later, the paused agent's host was named too, swapped out and struck.

**Cause.** An agent reports such an outage until a step is applied. A script without hints tells of no steps.

**Fix.** The outage also ends once every rank has gone on exchanging data with other hosts. That test already
dismissed unused ports, and both now use it from `agent/core/onward.py`.

**Test.** `tests/agent/test_reports.py::test_an_outage_is_forgotten_once_a_script_that_tells_of_no_steps_goes_on`.

**Later.** A failure within two collectives of the agent's waking still found the outage standing (K38). A pause now counts only if
[probes missed the kernel too](../verdicts/an-agent-that-slept-past-the-time-out.md).
