# A coordinator restarted itself over damage, and so ended the quorum

**Found by.** An independent model tester (ledger-m2), in the fix of [searches that passed over damage](../store/a-search-passed-over-damage.md).

**How it showed.** One of three coordinators had been dead for a second. A search met one flipped bit in another's bulk file.
That one started itself again, could not catch up from a single peer, and nothing was decided until an operator came.

**Cause.** The repair is a restart, and it came at once. The runbook tells an operator not to restart a coordinator at that very moment.

**Fix.** The coordinator says in its pings that it must restart, and goes on voting. It restarts once the answers to those pings show
that it could catch up: every peer answers, or enough of them cover for the excused one. Meanwhile the damaged store acknowledges and
confirms nothing, its disk does not count as whole for `recover`, and what is intact is still given to peers.

Voting meanwhile is safe. Votes are in memory and in a log that is not the damaged file. A peer that lacks a lost batch asks for its
page and gets no answer, so it never takes itself for caught up.

**What else was weighed.**

| Option | Why not |
|---|---|
| Wait a fixed 4 s, or go by who was heard lately | A peer that died a moment ago still looks alive, and slow peers are excused later |
| Each damaged coordinator judges alone | With the third excused, each of two would count on the other's cover, and both would go. Now the first in the list goes first |
| Wait for the cover without a bound | A peer may be waiting to copy the very batch that was lost, and only the restart ends that. So the cover of bulk events, and a peer that is catching up while there is no quorum, get 10 s |
| Repair in place | It needs a second way to begin a life |

**The same mistake elsewhere.** The shell had assumed that the process was about to end. After damage it never served that peer's
pages again, stopped retention, and let the next grant turn acknowledgements back on.

**Cost.** With all up, the repair comes up to a round of pings later, and `/healthz` answers 503 meanwhile. If an urgent batch was held
only by the dead coordinator and the damaged one, no cover is possible. Decisions then go on, but that lane has no majority until the dead one
returns, or an operator restarts the damaged one and runs `recover --absent-lost`. A peer that dies between its answer and the end of the
restart still stops decisions, [as with any restart](../../a-majority-that-is-up.md).

**What is left.** A second tester damaged both survivors while the third was dead, which leaves no sound disk and is beyond the promises.
With urgent lanes the quorum ended, and with bulk lanes health had not returned after 35 s. Our tests of two damaged members have no evidence to copy.

**Test.** `tests/ledger/test_restart.py`: 24 of its 34 cases fail if the restart comes at once. `tests/bugs/restores/damage_ends_the_quorum.py` passes.
