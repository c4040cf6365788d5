# A phase that opens with `prune.remove` cannot be resumed

**Found by** an independent model tester (clients-t18).

**How it showed.** Every new process in that phase raised "has to be pruned before pruning can be removed".

**Cause.** A load gives the model its present form, and the opening lines expect that of the phase's opening.

**Not fixed, and not tried.** The checkpoint would have to record that form. A script that then skips the loop would keep a mask of ones.

**Test.** `test_a_phase_that_opens_by_making_a_pruning_final_can_be_resumed`, an expected failure.
