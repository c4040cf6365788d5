# A request was refused, and then took effect

**Found by.** An independent model tester (core-n1).

**How it showed.** An `evict` came just after the only spare's agent had stopped, while the other coordinators were paused for 1.3 s.
It got 409. The next slot held that eviction, with a full restart.

**Cause.** A waiting request is checked again at each draft, and heartbeats had meanwhile shown that the spare was gone. The refusal took no
notice of the round that already carried the request. The read that confirms a refusal needs no sync, so it overtook that round.

**Fix.** Every refusal now passes one place, which asks the ledger to withdraw the request's value. A round that is still gathering promises is
dropped. If any member has been asked to accept the value, the answer waits for that slot: 200 if the value won, the refusal if another
did, and 503 if neither comes in time. A request that times out is withdrawn likewise.

**What else was weighed.** Always waiting for the slot is simpler, but carries out an eviction that is known by then to be wrong. And a
round that was dropped for lack of a quorum would leave its slot open, so each retry would get 503. Looking only at the present round
misses a value that one peer accepted before this member was outbid.

**The same mistake elsewhere.** A retry after a 503 could be refused at once while its first try was in flight. A change of coordinators
had the same fault, and its refusal even outranked its own record.

**What is left.** A try that got 503 at one coordinator may still take effect after a retry was refused at another, as its answer says.

**Test.** `tests/ledger/test_refusals.py`. All 8 cases failed before. `tests/bugs/record/refused_yet_done.py` passes.
