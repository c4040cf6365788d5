# Searches passed over damage, unmarked

**Found by.** An independent model tester (quorum-6).

**How it showed.** One bit flipped under a running coordinator. Every search gave 9 of 10 events, unmarked, and `/healthz`
stayed 200.

**Cause.** The reader dropped what `scan` had found, and the store confirmed searches from its memory.

**Fix.** The reader keeps how far it could read each segment, and the holes that it met. It sends those with each request for
confirmation. The store reads the segments in doubt, and if one has lost a record, the coordinator starts itself again, which
repairs it. It also looks for missing files every 10 s.

**What else was weighed.** The reader cannot judge alone, since repaired holes stay in their files and files expire. To look
at every file for every search would cost thousands of system calls in a busy gateway. To repair without a start would need a
second way to begin a life.

**The same mistake elsewhere.** The search for a post's copies, the index of wording, a segment that was damaged when it
expired, and a volume of the ledger that a peer asks for. Paging through a segment with a damaged header also began again for
ever. A lone coordinator confirmed nothing at all.

**Cost.** A lone coordinator's search now waits for its stores too.

**Test.** `tests/store/test_damage.py`.
