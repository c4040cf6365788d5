# A write whose undoing failed was stored twice

**Found by.** An independent model tester (quorum-11).

**How it showed.** A sync and the truncation after it both failed. Searches gave four events for three, also after a restart.

**Cause.** The failed truncation was ignored, and the resend went into a new segment.

**Fix.** No write follows until the truncation has succeeded and is synced. Readers stop at the synced extent, since one that
followed the log could see the failed write and then its copy.

**Test.** `test_a_write_whose_sync_failed_is_given_once` in `tests/store/test_damage.py`.
