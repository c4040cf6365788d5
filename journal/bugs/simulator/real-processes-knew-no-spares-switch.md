# Real processes were not told which switch a spare is under

**Found by** the checker, in thirty faults at 24,576 ranks on real machines.

**How it showed.** The run failed: "verdict 18 names every host of rack193, and no switch". That rack held a standby, on spares. Its 16 hosts were named after 3.8 s.

**Cause.** The simulator's. A scenario has racks for its spares, which virtual time and the checker use. The file for real processes gave only `hosts_per_rack`, which places
the job's own hosts. With no topology for a host the product names no switch, as the manual says. We first suspected the new rule on which dead hosts wait for each other.

**Fix.** The file lists the scenario's switches. A copy with a dozen hosts, as real processes, failed the same check before and passes now. The large run was not repeated.

**Test.** `tests/harness/test_layout.py::test_it_is_told_of_the_switches_that_the_checker_holds_it_to`.
