# `sim merge` said "ok" with a machine's history missing

**Found by** an independent model tester, as crowd-5.

**How it showed.** Without one of two host machines' folders, it printed "ok" and "0 lost" for half of the events.

**Cause.** It asked for one history, and for one `Finished` among all of them.

**Fix.** Each machine's history must be there, once, and reach the run's end, unless that machine is `--disturbed`. A missing one is a violation
and not a refusal, so that the rest of a costly run can still be read.

**Test.** `tests/harness/test_liveness.py::test_a_merge_needs_the_whole_history_of_every_machine`.
