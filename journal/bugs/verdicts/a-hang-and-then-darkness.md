# A hung host that then went dark was named late

**Found by.** The fuzzer (K60).

**How it showed.** A verdict with no host came at 49 s, and the host was named at 88 s.

**Cause.** The hang's proof went with the host's reports, and the silence began at 0.

**Fix.** Its last report dates the stall, if it showed a rank that waited on nobody, and others still wait for it with
no other trouble in sight. The plan waits for the silence's own limit.

**Test.** `test_a_hang_whose_host_then_dies_is_one_stall`, and two regressions.
