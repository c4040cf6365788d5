# A hung host was cleared, as if its hang had followed the job

**Found by.** The fuzzer (`attribution`, 12110128).

**How it showed.** Two hosts hung 3 s apart, and one early verdict named both. Its plan came when only the first was due. The second
hang was then called the job's, and its replica restarted on the broken host.

**Cause.** Every failure of a closed incident was a precedent, also that of a rank which the plan had left running. So the same
stall seemed to have come back in the same rank.

**Fix.** A hang or a mismatch is a precedent only if its incident's plan restarted that rank. The second host now gets a verdict
and a plan of its own, 3 s after the first.

**Test.** `tests/virtual/regressions/hang-that-repeats-itself.toml`, the run that failed.

**What failed.** A hand-written scene with only the two hangs passed without the fix, so the whole drawn run is kept.
