# Rules disagreed on which lines were of an earlier start

**Found by.** Adding four kinds of earlier start to ten kinds of generated incident, 15 seeds each, and reading each rule for what it took from the logs.

**How it showed.**
- A job was preempted, launched again into the same files, and then failed on one host. The old order to stop made the new error
  teardown, so nobody was named. That lost the culprit in 30 of the 150 incidents with such a start.
- A host's log showed only the first of two runs. Its old exception was a lead, but its old ECC error convicted.

**Cause.** Only errors were sorted by start, and inside the code that tells each process's story. Orders to stop, lines about joining
a group and failed look-ups were read from all starts. The doubt about a host that shows one run was applied by one rule.

**Fix.** `starts.py` decides once whether a line is of the last start, an earlier one, or either, and the rules ask it. An order to stop
that is repeated after a launch counts from its latest place. In a file with no labels, such an order now also ends a start, which the
property test showed over 20 fresh seeds.

**What stays outside it.** `runs.py` drops whole files, and `restarts.py` parts of a file. Both come before any rule, so no two rules can
differ on them. They cannot wait: repeats are folded as a file is read, and an earlier job's files would upset the placing of ranks, which
`starts.py` needs. For that reason `renumbering.py` also makes its own first guess at each host's last life.

**Wrong turns.** Moving every repeated SIGTERM also moved torchrun's "closing signal" past its report of the failure, where pids were
reused. Ten of 944 generated answers fell from exact to ambiguous, and no test noticed. Comparing all answers before and after did.
Doubting every record of a host that shows one run would have cleared a replacement whose GPU broke in the second. So a host whose date
fits only the second run is no longer doubted, for an exception either.

**Test.** `tests/analyze/test_starts.py`, and `an_earlier_preemption` in the property test.
