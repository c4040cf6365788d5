# A replica that had lost a patrol had its errors applied until its swap

**Found by** an independent model tester, as a lead.

**How it showed.** 7 and 20 more wrong gradients counted, with no bound while plans are paused.

**Cause.** Only flagged gradients were tested.

**Fix.** Each process says its own standing with its gradient, and one that has lost is tested at
every step. The shared memory would also do, but a standing that lives in the process ends with it,
as it should. Such steps take three passes.

**Test.** `test_a_replica_that_has_lost_has_no_gradient_applied_unchecked`.
