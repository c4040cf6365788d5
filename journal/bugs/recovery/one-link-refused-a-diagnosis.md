# One dead link refused a diagnosis

**Found by** an independent model tester, as core-n8.

**How it showed.** `firstfault diagnose s0` got 409, "no agent is heard", from a coordinator that listed s0 as ready.

**Cause.** It went by its own hearing alone.

**Fix.** A known host is refused only if a majority misses it.

**Test.** `test_a_diagnosis_is_refused_only_for_a_host_that_a_majority_misses` in `tests/decider/test_partial_hearing.py`, seen to fail without the fix, and the case.
