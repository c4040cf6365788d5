# A collector's stamps lost the culprit

**Found by.** An independent model tester (reports-24), and then the property test.

**How it showed.** With `kubectl logs --timestamps`, an Xid 79 in the ranks' own zone was dropped. With no steps, an
error at start-up was dropped too, in 24 of 30 incidents.

**Cause.** The first stamp on a line was taken, which is the collector's, in UTC. And torchrun's summary was known by
having no stamp, so a stamped one counted as a second life.

**Fix.** `zones.restamp` prefers the program's stamp, and learns its zone from lines that have both. The summary is
known by its rank. A record that another zone would fit is quoted in the notes.

**Test.** `tests/analyze/test_reported.py`, and `a_collectors_stamps` in `tests/analyze/test_additions.py`.
`pods_with_stamps_and_equal_pids` has its first input back.
