# A signal to a node that had finished killed rank 0 as it saved

**Found by.** An independent model tester, launch-m1.

**How it showed.** Closing node 1's terminal cut off node 0's export. The fix for launch-4 had brought this in.

**Cause.** Every signal was relayed, though the job no longer needed that node.

**Fix.** A node whose ranks have all exited 0 relays none.

**Test.** `tests/run/test_one_outcome.py`.
