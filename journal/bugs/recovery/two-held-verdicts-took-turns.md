# Two held verdicts on one host filled the ledger, and nobody was tested

**Found by** the pool's property test, once it drew faults and commands for holders too (seed 5). It was never released, and we did not show it
on real processes.

**How it showed.** With no spare, two verdicts that waited for a full restart named the same host. The ledger took a `Suspect` record for each
in turn, without end. No diagnosis got a slot, so the job never restarted.

**Cause.** A halted host remembered only the latest incident that had been held against it, so the other always seemed new.

**Fix.** It remembers them all.

**Test.** `test_a_host_that_two_held_verdicts_name_is_tested_and_the_job_restarts` in `tests/pool/test_owed.py`. Without the fix it has 200 such
records in 20 s, and no plan.
