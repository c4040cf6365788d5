# A run that trained nothing claimed the folder

**Found by** an independent model tester (clients-k6).

**How it showed.** An evaluation beside a live job ended it, and the next run resumed at step 70 of 150.

**Cause.** An empty loop's end saved its step again, and a save claims.

**Fix.** The step that a lineage starts from counts as saved.

**Tests.** `test_a_rerun_that_trains_nothing_claims_nothing_and_says_what_it_does_not_write`.
