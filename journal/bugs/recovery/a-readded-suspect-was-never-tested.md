# A suspect that was removed and added again was never tested

**Found by** three independent model testers, as blame-9, record-1 and upkeep-9.

**How it showed.** After `spares remove` and `spares add`, a suspect stayed fenced, while `why` said that a diagnosis would return it.

**Cause.** The queue for diagnoses was edited by hand beside the standings. A removal dropped the host from one and not from the other.

**Fix.** The reason that fences a host carries the test that can lift it, and the queue is worked out from the reasons after each record. A
struck spare's test, which a place used to cancel, now waits until the host is idle again.

**Test.** `tests/pool/test_owed.py`, seen to fail without the fix, and the three cases.
