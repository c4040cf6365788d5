# Ctrl-C on one node restarted the other's ranks, and its command hung

**Found by.** An independent model tester, launch-4.

**How it showed.** The other node's script ran again from its top, and waited for a store that had gone.

**Cause.** A shutdown counted only once most hosts were leaving, and no command told another of its signal.

**Fix.** The signal goes to every node over the connections by which they met. A node that then gets the same signal itself
counts the two as one, or one Ctrl-C for all would kill ranks as they save.

**Test.** `tests/run/test_one_outcome.py`.
