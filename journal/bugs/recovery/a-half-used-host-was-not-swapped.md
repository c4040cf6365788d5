# A host that a shrink left half used was not swapped

**Found by** an independent model tester, as record-8.

**How it showed.** Its rank crashed, and restarted in place beside two ready spares.

**Cause.** The retired replica counted as a healthy one that the host still served. Five places made that test.

**Fix.** A replica with no ranks holds no host, in any of them.

**Test.** `test_a_host_that_a_shrink_left_half_used_is_swapped_like_any` in `tests/virtual/test_planned_work.py`, seen to fail without the fix, and the case.
