# Ending an evicted node's `run` ended the whole elastic job

**Found by.** An independent model tester, tools-n5.

**How it showed.** Two nodes of one replica were evicted in turn. SIGTERM to their commands then killed the sound replica.

**Cause.** A signal is passed on from any node with a place, and a parked replica's host keeps its place in name.

**Fix.** It is passed on only from a node that is meant to run ranks.

**Test.** `test_a_signal_to_a_node_of_a_parked_replica_ends_no_other`, and tools-n5.
