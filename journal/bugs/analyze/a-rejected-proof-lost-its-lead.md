# A rejected proof lost its lead

**Found by.** An independent model tester (reports-23).

**How it showed.** A rank raised two minutes into an evaluation, all its peers lost it, and nobody was named.

**Cause.** `lost_peer` listed a sibling that waited for its launcher, so the verifier rejected the proof, and `_judge`
went straight to nobody.

**Fix.** The sibling is left out, and leads are tried before nobody. A host whose own error may have ended a wait is a
candidate at most, under any rule.

**Test.** `tests/analyze/test_reported.py`, and
`test_a_waiter_that_gave_up_is_not_convicted_by_the_paths_that_then_fail`.

**What failed, and costs.** Mending the proof alone failed 14 tests: that rejection was all that had kept a waiter
from conviction. Doubting any host with a lead then weakened two right answers, whose lead was a caught error.
