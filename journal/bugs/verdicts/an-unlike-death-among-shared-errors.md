# An unlike death among shared errors was lost, or held the restart up

**Found by** tests that were written for the speed of [an error on every rank](../../an-error-on-every-rank.md). Both cases show at 6 to 12 hosts too.

**How it showed.**

1. One host's rank ran out of memory, and all others raised one error. The job was restarted, and that host was never named.
2. One rank raised another error than the rest, a moment before most of them. No plan came, though every replica was dead.

**Causes.**

1. A death gets a moment to show whether it was alone. A plan that names nobody waited for that only if its verdict was already on record.
   One that came with its verdict ended the generation, and the death's case with it.
2. An exception needs a control, and waits up to 56 s for one while any other finding is open, since that may be what holds its twins up.
   The open finding was the shared error, whose plan waited in turn for this death's verdict.

**Fix.** A new verdict on a shared error also waits for the verdict on a rank that was killed, or whose device failed. That takes a settle time at most.
An exception waits for no control once every other replica has died of a shared error.

**Cost.** In the first case the restart comes up to a settle time later.

**Tests.** `tests/decider/test_crowds.py`: the host that ran out of memory, and the unlike error. All six cases fail without the fix.
