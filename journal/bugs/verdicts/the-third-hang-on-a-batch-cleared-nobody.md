# The third hang on one batch cleared nobody

**Found by** a control for [hangs that came together](hangs-that-came-together-counted-as-repeats.md).

**How it showed.** Three replicas hung in turn, each in the step that gave it the lost batch. The third kept its provisional verdict past the stall limit, and no verdict said that the batch was the cause.

**Cause.** A finding with ranks and no host was taken for a repeat once all its hosts had been named. That is meant for hangs whose control is out of sight. The provisional verdict had named the third host.

**Fix.** From rules 10, a finding that clears hosts is no such repeat.

**Test.** `test_the_third_that_hangs_on_a_lost_batch_still_clears_them_all` in `tests/virtual/test_overlapping_faults.py`.
