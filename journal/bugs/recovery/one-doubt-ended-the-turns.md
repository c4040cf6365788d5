# One host in doubt made a rolling eviction go all at once

**Found by** an independent model tester, as blame-12.

**How it showed.** Three sound replicas restarted together, and steps had two of five batches.

**Cause.** Hosts went in turn only if every waiting host was sound.

**Fix.** Hosts in doubt are a change of their own in the queue of planned work. They go first, and the rest keep their turns.

**Test.** `test_a_host_in_doubt_leaves_alone_and_evicted_ones_keep_their_turns` in `tests/decider/test_gate.py`, seen to fail without the fix, and the case.
