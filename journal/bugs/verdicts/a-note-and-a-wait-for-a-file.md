# A noted record turned a wait for a file into a fault

**Found by.** An independent model tester (blame-12).

**How it showed.** A host with a note about an unused GPU was drained when its rank waited 60 s for a file.

**Cause.** The note was tried before the wait.

**Fix.** The wait comes first.

**Test.** `tests/attribution/test_scope.py`.
