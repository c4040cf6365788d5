# Over 32 hangs at once had no early verdict

**Found by** an independent model tester, as a lead: 16 of 36 hangs were named only at the stall limit.

**Cause.** A hang is timed by its host's reports. Past 32 hosts whose ages were needed, none was asked.

**Fix.** Up to 256 are asked, and each less often the more they are, so that reports come no faster than with 32.

**Test.** `test_more_hangs_than_may_be_asked_at_the_full_rate_are_all_named_early` in `tests/virtual/test_overlapping_faults.py`.
