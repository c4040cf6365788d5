# A host was named for a rank that polled for its neighbour's file

**Found by.** An independent model tester (rules-m5).

**How it showed.** One rank's read stalled, another of its host polled for it, and the host was swapped.

**Cause.** [An earlier fix](a-neighbours-wait-hid-a-hang.md) judged the poller for itself.

**Fix.** Beside a wait for a file, a rank whose main thread keeps waking is excused too. So is a hang that spins there.

**Test.** `tests/attribution/test_scope.py`.
