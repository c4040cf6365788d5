# On a nearly full disk, a cursor passed lines that were not spooled

**Found by.** The same reading as [the late rewrite](a-paused-agent-rewrote-its-successors-spool.md).

**How it showed.** The disk refused a batch, and took the small record of the cursor after it. If the agent then died before the batch
was acknowledged, its successor had neither the batch nor a reason to read those lines again. A fatal record could be among them.
We showed this on the spool alone.

**Cause.** Each record was appended by itself, whatever had become of the one before.

**Fix.** No cursor is appended while a batch that the disk refused is still unacknowledged. The rewrite stores both together.

**What else was weighed.** Holding cursors back for as long as the spool is behind is simpler. But a successor would then read
acknowledged lines again, and an old Xid would convict twice.

**Test.** `test_no_cursor_passes_lines_that_are_only_in_memory` in `tests/agent/test_spool_rewrites.py` failed before.
