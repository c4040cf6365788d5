# A stalled reader got a sound host named

**Found by** an independent model tester (later-7).

**How it showed.** The reader of `run`'s output stopped for 30 s while a rank printed 200 MB. The
rank's host was named as hung, and with a time-out the job failed.

**Cause.** The console's copy was in memory, so at 64 MiB the rank was made to wait. To its peers
and its agent, that wait is a hang.

**Fix.** No rank waits for the reader. Beyond 64 MiB the copy goes on in nameless files on the logs'
disk. Excusing the wait was rejected: peers would still time out, and an elastic replica would still
sit out, and no allowance outlives a peer's time-out.

**Cost.** A reader that never returns uses disk, as `> file` would. The backlog stops 1 GiB (or a
tenth) short of a full disk, or at about 70 files. Only then does the rank wait, and its host can
then be named, since losing output would be worse.

**Test.** `test_no_rank_waits_for_a_reader_that_has_stalled` in `tests/run/test_output.py`.
