# A witness and its twin were both named for one bad batch

**Found by.** An independent model tester (leads-4).

**How it showed.** Each "failed by its own error, which its twins do not share". The batch then killed the last replica.

**Cause.** Failures in one view were taken not to follow from each other, and two dead twins of three were too few to
share an error. Nothing knew that a witness runs its twin's batch.

**Fix.** The same exception at the same step, in a replacement and a member, is the job's, whatever their views.

**Test.** `tests/attribution/test_scope.py`.

**What else was tried, and costs.** If the witness dies well before its twin, its host is named first and then cleared,
as with any bad batch. Twins that repeat one batch in a patrol are not marked in reports, so this does not cover them.
