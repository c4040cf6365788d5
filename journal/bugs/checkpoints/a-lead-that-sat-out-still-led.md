# A lead that had sat out still led

**Found by** an independent model tester (loops-52).

**How it showed.** Under `if job.leads:`, step 10 was saved over step 20.

**Cause.** The lead changed only with a step.

**Fix.** `job.leads` is false once the rank or its agent has a view that leaves it out.

**Limit.** A pause between that test and the script's own write cannot be fenced. `job.write` is.

**Tests.** `test_a_lead_that_has_sat_out_does_not_lead`.
