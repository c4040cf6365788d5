# A sound host was called broken for another host's Xid

**Found by.** An independent model tester (reports-1, on 0.4.0).

**How it showed.** A log service's export of `slurm-N.out` has the shipping host in every row, and so has an MPI
launcher's pod. That host was convicted by another's kernel log.

**Cause.** Each name that a program printed was merged into its line's label, so all hosts became one.

**Fix.** `place/relays.py` takes a label off if it stands on several hosts' lines, or is the only label and stands on
another machine's.

**Test.** `test_one_name_on_every_hosts_lines_is_only_the_shippers` in `tests/analyze/test_exports.py`.

**Costs and limits.** Nodes that each run several pods keep their labels. A label with no other name beneath it cannot
be told from a host's own.
