# A test read a plan's checkpoint before the plan was made

**Found by** CI: `test_a_restart_loads_what_its_plan_names_whatever_the_old_ranks_save_and_prune` failed once.

**How it showed.** The ledger that it left has an eviction, a request for a save, and 0.39 s later a plan that names step 27. The new ranks began at step 27.
Until that plan, `status` gave step 24.

**Cause.** The test's own. It took `status` just after `evict --wait 0` for the plan's step. That held while an eviction's record carried its plan, and no longer does, since a
full restart first waits for a save. It passed whenever the plan was quicker than the next command.

**Fix.** It waits for the plan, and then asks the same. The second reader was a tester who wrote none of the change.
