# A log that is full of NUL bytes was read as noise

**Found by.** An independent model tester (reports-25, reports-26).

**How it showed.** The sound host whose log was UTF-16 with no mark was the only candidate.

**Cause.** Only the mark was looked for.

**Fix.** A file with a run of NULs in every eight bytes is skipped by name. Runs are counted, and not bytes, since a
crash leaves one long run in a good log.

**Test.** `tests/analyze/test_reported.py`, and `test_a_log_with_holes_is_still_read`.
