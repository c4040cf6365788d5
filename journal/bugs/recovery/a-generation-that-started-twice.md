# A host with an empty disk started a generation again

**Found by.** An independent model tester (verdicts-1, site-1).

**How it showed.** A host lost power, its replica sat out, and it came back with no agent folder. It started its old
generation, was admitted, and every replica hung, because peers refuse a second process of one generation.

**Cause.** Orders let an agent start any replica that had not trained since it last joined, which includes one that sits
out. Only the agent's own disk said whether it had started a rank before.

**Fix.** Orders name only replicas that have never trained in their generation. A coordinator also leaves out, from an
agent's first orders, what it has heard that host run. One that was not there when the generation began waits 2 s, so
that one that was answers first.

**Test.** The first three tests of `tests/decider/test_places.py`.

**Costs and limits.** A rank that has not yet trained can still start twice if no coordinator that answers in those 2 s
ever heard of it. Closing that would take a ledger record before each start.

**Why no rule can close it.** In one run an agent gets its orders, starts a rank, and loses its disk before its next heartbeat. In another
it loses its disk just before the start. Coordinators hear the same in both, and the next agent finds the same empty folder. To refuse
both needs a coordinator that remembers having sent the orders, but any coordinator may send them, and that one may be down. So the start
would have to be claimed from a majority first, which is a new step in the protocol for each of 3,072 hosts.
`tests/decider/test_unheard_starts.py` is the expected failure.

**What was tried.** A coordinator remembered which agent it had sent the orders to, and withheld the start from the next. That passed the
expected failure. But a coordinator that had not heard the first agent still let the second start, and any may answer first. It would also take a
rank for lost whose orders had never arrived, so it was not kept.
