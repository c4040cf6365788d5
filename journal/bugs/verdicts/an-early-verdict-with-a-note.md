# An early verdict on a host with a note never closed

**Found by.** An independent model tester (blame-13).

**How it showed.** A pause of 49 s left "Incident 1 has no plan" while every replica trained.

**Cause.** The note made the finding one that cannot resume, and being early kept it from a plan.

**Fix.** A note changes the claim, and not whether the rank may resume.

**Test.** `tests/attribution/test_scope.py`.

**What else was tried, and costs.** A costly plan for such a stall now waits for the time-out, like any other live
rank's.
