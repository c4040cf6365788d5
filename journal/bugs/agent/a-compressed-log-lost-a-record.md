# A rotation that compressed the log at once lost a fatal record

**Found by.** An independent model tester, launch-m6.

**How it showed.** The gap was reported, and the broken spare stayed ready. With `olddir` and an empty log, it was not even
reported.

**Cause.** Compressed files were not read, and a gap was told only for a cursor past the start.

**Fix.** A gzip file of up to 64 MiB is read, and every gap is told.

**Test.** `tests/agent/test_rotated_host_logs.py`.

**Costs and limits.** A file in another folder or another compression is still only reported.
