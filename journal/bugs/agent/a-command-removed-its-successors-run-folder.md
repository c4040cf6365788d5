# A command could remove its successor's run folder

**Found by** a review of every removal and rename in the agent's shell, for a party that is paused
or replaced. It was not seen to happen.

**Cause.** `firstfault run` gave up its agent's lock, and then removed the run folder. Paused in
between, it would remove that of the next command, with its ranks' exit statuses.

**Fix.** The agent removes the folder while it holds the lock.

**The rest of the review.** The spool, the memory, boards, views, pipes and old logs are removed or
replaced only under that lock, and the probe port keeps a second agent out if the lock's file is
deleted. A waiter writes its rank's status before the agent learns of the exit, and so before the
name can be used again. What stays of it afterwards never rotates the log.

**Test.** `test_an_agent_that_leaves_for_good_removes_the_run_folder_under_its_lock` in `tests/agent/test_effects.py`.

**It came back.** The fix that lets `run` outlive its agent removed the folder with no lock, if the agent was
down at the end. It now leaves the folder.
