# A provisional root was quarantined and drained

**Found by.** An independent model tester (blame-6).

**How it showed.** A debugger held a rank on a host on probation for 15 s. A neighbour's rank was killed
meanwhile, and the first host was quarantined as a second origin.

**Cause.** `Sanctions` counted the origin and chose a quarantine. `Closings` then took back only the count.

**Fix.** `Sanctions` is told which roots are provisional, and counts nothing against them. `_uncounted` is
gone.

**Test.** `tests/virtual/test_lasting_roots.py`, the second origin.

**What was not chosen.** Holding nothing at all against such a root. A host whose GPU had hung would then be
the next spare, untested. So it is still fenced until it passes, which can be undone.
