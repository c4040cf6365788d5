# That an outage was shared was forgotten before its plan

**Found by** an independent model tester, as core-n3.

**How it showed.** A host and a spare went silent together while plans were paused, twice. The host was drained.

**Cause.** A coordinator keeps an outage for a minute after its end, which is enough for the verdict. But it was read at the closing.

**Fix.** The `Ruling` says which of its hosts went with another, so the fold has it. We then saw that an outage which passed with no
sit-out never ended in the fold, and would have excused that host's next one. A closing as `resumed` now ends it.

**Test.** `test_an_outage_is_still_shared_when_its_plan_comes_minutes_later` and the next in `tests/pool/test_offences.py`, seen to fail
without the fix, and the case.
