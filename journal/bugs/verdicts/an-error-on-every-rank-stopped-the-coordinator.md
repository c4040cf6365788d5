# An error on every rank stopped the coordinator for minutes

**Found by** an independent model tester, as crowd-1 and crowd-2, after a run at 131,072 ranks had no verdict in 160 s.

**How it showed.** Every rank raises the same exception. At 8,192 hosts no verdict came in 104 s, and urgent batches waited as long.
At smaller sizes a late verdict said that thousands of ranks had raised "at a point that no twin has reached", and up to 27 partial
plans followed though no replica was alive.

**Causes.**

1. One look went through every lead for every death, and through every twin for every death.
2. Each death ended the rules' rest, so 20 ms of reading lay between two looks at all that had been read.
3. A death's age ran on while the other deaths waited in a queue. So a slow reader took the first deaths to be alone. That is the
   false verdict, and also the way into the costly branch.
4. The step that other replicas get "to show the same error" also ran on while their heartbeats were unread. That is the partial plans.
5. A front kept every resent copy of a fault's batch.

**Fix.** A front now says when it has passed on every fault that had arrived (`faults_to_s`). A death ages only up to that time, and ends
the rules' rest only when that time has caught up. A fatal record still ends it at once, and has its own queue and its own room in the front.
The wait for other replicas counts only as far as heartbeats have been read. A shard's twins are asked once, and the front keeps one copy.

**Not taken.** The tester's patch had the rules wait up to 30 s while deaths came from over 64 hosts. It mends the time, but leaves causes 3
and 4 behind two constants, and lets a fatal record wait. Ageing deaths by how far heartbeats have been read would need no new field, but a
coordinator 30 s behind on heartbeats would then name a crash 30 s late, though crashes pass that queue.

**Result,** with one real coordinator and stand-in hosts on three cores of a busy machine, single runs:

| Hosts | Before | After |
|---|---|---|
| 8,192: verdict; full plan | None in 78 and 104 s | 14 and 16 s; 21 and 23 s |
| 3,072: CPU of the deciding process | Over 68 s | 7.3 s |

**What was left** is in [An error on every rank](../../an-error-on-every-rank.md). The targets are 3 and 5 s, and the profile was flat: 45% was looks, each linear in the deaths, 19% reading, and 13% the ledger's
5.5 MB record. An agent still sent one batch for each rank, and the bundle held them all.

**Cost.** A coordinator with a suspended front names no crash until that front wakes. Its peers do.

**Tests.** `tests/decider/test_crowds.py`. Eight of its ten cases fail on 0.4.0, and the other two are their controls.
