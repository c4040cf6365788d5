# A `stop` that SIGTERM cut short reported success

**Found by** an independent model tester, as tools2-1.

**How it showed.** The ranks got SIGTERM after `stop`, before they had saved. The command exited 0, with three steps trained and none saved.

**Cause.** The job ended as terminated before the comparison of the trained step with the saved one.

**Fix.** That end has the same comparison.

**Test.** `test_so_does_a_stop_that_a_schedulers_signal_cuts_short` in `tests/decider/test_between_jobs.py`.
