# Another thread's wait was taken for the rank's

**Found by** an independent model tester (clients-e8).

**How it showed.** A rank hung while `async_save` waited for another rank's slow shard. The slow writer was named, for entering
operations out of order.

**Cause.** The watcher published the oldest wait of any thread, so the hung rank seemed to wait.

**Fix.** A thread is *aside* if the main thread communicates more than it does, or has since it began to. Its operations are listed behind
the script's own, and are the rank's wait only while the main thread waits in `threading`, as for a future's result. Its time-out does not
make the rank a victim. To ignore all other threads was rejected, since some scripts train in one.

**Limits.** A main thread that polls for such a thread looks idle. That thread's operations still count as moves. Elastic scripts are as before.

**Test.** `tests/run/test_threads.py`. The script failed before the fix.
