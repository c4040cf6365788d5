# A simulated job could not be rolled back past a full restart, and the run said "ok"

**Found by** an independent model tester, by reading, and then by `whole-job.toml` on real machines.

**How it showed.** The scenario's rollback to step 10 never had a plan. Nothing in the output said so.

**Cause.** There were three. The simulated rank listed only what it had seen saved in its own lineage, where a real one lists its folder.
So the request was refused. The checker's "no such request was granted" stood behind an early return, which every run takes
that ends within ten minutes of a fault. And with the listing mended, the rollback failed the job again and again: its plan
names the latest lineage, and the simulated store did not look among those that led to it. We first took that for the injected error recurring.

**Fix.** The simulated store keeps each lineage's history, lists it, and loads from it. A refused request is told in every run.

**Tests.** `tests/virtual/test_planned_work.py::test_a_rollback_reaches_a_checkpoint_from_before_a_full_restart`, and
`tests/harness/test_liveness.py::test_nor_is_it_in_a_run_that_ends_too_soon_for_the_other_checks`.
