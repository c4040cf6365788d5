# An unchanged script that was started on a dead host was held, beside a ready spare

**Found by** an independent model tester, as a lead, and then shown on real processes.

**How it showed.** `start` listed a host that had no power. It was named as silent, and the job was held because no restart was allowed, though no rank had ever run there.

**Cause.** A job that has trained no step [starts again without such a host](../verdicts/a-host-that-starts-no-rank.md), but hosts with a verdict were left to that verdict's plan, which the limit on restarts barred.

**Fix.** They are no longer left out. The new start answers the verdict too.

**Test.** `test_an_unchanged_script_starts_again_without_a_dead_host_*` in `tests/decider/test_places.py`, seen to fail without the fix.

**It still read as held**, from the verdict until `join_timeout_s` (K76), and a `run` ends on a hold. The verdict's own plan now starts
the job again, if it has never trained and no root has started a rank. `test_a_job_that_began_on_a_dead_host_is_at_no_time_held_*` in the
same file fails without that.
