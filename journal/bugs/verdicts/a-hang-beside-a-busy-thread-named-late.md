# A hang beside a busy thread was named only at its peers' time-out

**Found by.** A model's review of the known issues (K68).

**How it showed.** With the usual time-out that is ten minutes.

**Cause.** Neither the rank nor its peers hold still while a thread of theirs communicates, and a still main thread may
be computing.

**Fix.** A main thread that [has not run at all](hangs-within-an-allowance.md) is named after 50 s, if another rank's
main thread waits for it. So is one that has destroyed its group. The plan still waits for the time-out.

**Test.** `tests/attribution/test_scope.py`. On real processes the verdict came after 50 s, and a pause of 62 s closed
as resumed.
