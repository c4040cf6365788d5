# A hang that its Xid explained cleared the next hung host

**Found by.** An independent model tester (blame-9).

**How it showed.** A GPU hung, and its Xid came after the provisional verdict. Much later its replacement
hung, and the job was blamed.

**Cause.** The first incident closed with no plan, so nothing ever marked its rank as having trained since.

**Fix.** A provisional incident is no precedent. Nor is a hang whose own plan did not end it.

**Test.** `tests/virtual/test_lasting_roots.py`, the precedent.
