# A resize moved the place of a replica that it did not restart

**Found by** an independent model tester, as record-2 and blame-7.

**How it showed.** A replica was added on a half-used host that waited for its eviction. A sound spare was named and struck, or with no spare the job hung.

**Cause.** `Placement.fill` replaced any barred holder, and only the planner of faults widened its restart set to match. A refill had the same flaw.

**Fix.** A placement knows which replicas run on, and parks a new one sooner than move their host. Growth waits for evictions, and counts the spares that they need. The gate lets no plan move a place without its replicas.

**Test.** `test_the_job_grows_onto_no_host_that_waits_for_its_turn` in `tests/virtual/test_planned_work.py`, seen to fail without the fix, and the case.
