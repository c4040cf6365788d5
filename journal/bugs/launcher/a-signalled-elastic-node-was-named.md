# Ctrl-C on one node of an elastic job got it named, and the other hung

**Found by.** An independent model tester, launch-m7.

**How it showed.** The plan restarted its replica on the node that had left, and the survivor waited for it after its last
step.

**Cause.** The fix for launch-4 left elastic jobs out, so that their other replicas would train on. That kept neither of the
manual's promises: a signal blames nobody, and all nodes exit alike.

**Fix.** The signal is relayed there too.

**Test.** `tests/run/test_one_outcome.py`.

**Costs and limits.** To take one node out and train on, evict it first.
