# An agent that was paused before a rename could replace its successor's file

**Found by.** Reading. It is what [an earlier fix](a-paused-agent-rewrote-its-successors-spool.md) left.

**How it showed.** An agent checks its lock and is paused. Its folder is emptied, and a successor starts. The first wakes, and puts its own
spool or memory there. We showed this with two spools in one process, and not with real agents.

**Cause.** The draft was made after the check, so nothing that a successor did could stop the rename.

**Fix.** The draft is written first, under a name of that agent's own, and the lock is checked after it. An agent that takes the folder
removes all drafts. So either the check fails, or the rename does.

**Test.** `test_nor_if_it_was_paused_just_after_it_had_checked_its_lock` in `tests/agent/test_spool_rewrites.py`, seen to fail without the fix.

**What stays.** After a write has failed, an agent removes its outdated memory by name. A pause just there, with a takeover, removes the
successor's until that next writes it. No batch is lost by that.
