# A signal to a finished node 0 made the others exit 1

**Found by.** An independent model tester, tools-n9.

**How it showed.** Every rank exited 0, and node 1 said that it did not know how they had ended.

**Cause.** Node 0 took the coordinator with it, and said nothing.

**Fix.** As it leaves, it says that its ranks are done, if no node's have failed. Each other node then exits 0 if its own
ranks do, as under torchrun.

**Test.** `test_a_node_that_outlasts_a_finished_node_0_exits_as_its_ranks_do`, and tools-n9.

**Costs and limits.** With no coordinator left, a later failure is known only to its own node.
