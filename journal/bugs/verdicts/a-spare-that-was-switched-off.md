# A restarted coordinator named a spare that had been switched off

**Found by.** An independent model tester (core-n7). [Following leavers from the ledger](a-leaver-and-new-coordinators.md) had brought it in.

**How it showed.** A plan moved a sound host out with its replica. It was a ready spare, and was then switched off. One
coordinator restarted, and gave it a verdict and a strike.

**Cause.** A new coordinator took any host that had lately left, and that it had not heard, to have been silent since that plan.

**Fix.** Coordinators tell each other which of the hosts that they miss had outlived their plans, and pass that on, so it
survives restarts in turn.

**Test.** `test_new_coordinators_name_a_host_that_left_only_if_it_was_not_heard_since` in `tests/virtual/test_restarts_in_turn.py`.

**What else was tried, and costs.** A peer's count of the silence would have needed no new field, but a peer that has restarted
also counts from after the plan, so a dead host would go unnamed. This left
[a restart of them all](../recovery/all-coordinators-forgot-a-spare.md).
