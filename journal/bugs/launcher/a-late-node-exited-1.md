# A node exited 1 for a job that had finished

**Found by.** An independent model tester, launch-10.

**How it showed.** Its command was paused for five seconds as the last rank ended.

**Cause.** Node 0 ended its coordinator after two seconds, and told nobody the outcome.

**Fix.** Node 0 sends the outcome to each node, whose socket keeps it however long it is paused. A socket whose peer closed
with unread data first reports a reset, so the reader goes on past that.

**Test.** `tests/run/test_session.py`.
