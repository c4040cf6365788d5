# An agent that woke late could rewrite its successor's spool

**Found by.** A reading of the rewrite that follows a full disk, for a process that is paused and wakes late.

**How it showed.** As a rule it cannot: a paused agent keeps its lock, so no successor starts, and the stand-in never writes there. But
if the folder is emptied, as one might do for a full disk, the lock's file goes too. A second agent on another probe port could then
start. The first, once awake, put its old spool and memory in the place of the new ones. We showed this with two spools in one
process, and not with real agents.

**Cause.** The lock is on a file, and the rewrite goes by name.

**Fix.** Before it replaces a file, the spool checks that the folder's lock is still its own. If the lock is gone it takes a new one, and
if another agent has that, it writes nothing.

That left [a pause between the check and the rename](a-pause-before-the-spools-rename.md).

**Test.** `tests/agent/test_spool_rewrites.py`. The two tests with an emptied folder failed before.
