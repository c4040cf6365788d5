# A look-up that got no thread ended its link for good

**Found by.** An independent model tester (quorum-10).

**How it showed.** A coordinator was at its limit of processes for a second. Its posts got 503 from then on, and nothing was
logged.

**Cause.** `Thread.start` raises `RuntimeError`, the link caught only `OSError`, and nobody read its task's result. The name
also stayed marked as being looked up.

**Fix.** `firstfault.tasks` starts all such work. A single task's error goes to the loop's handler, and a lasting task is
logged, shown as trouble and started again. A look-up that never began is undone.

**The same mistake elsewhere.** An agent's look-ups, the simulator's tasks, and the one thread that reads credentials.

**What else was weighed.** The linter can ban `asyncio.create_task`, but not `loop.create_task`, which was the usual form. So
a test reads the source instead.

**Test.** `tests/wire/test_tasks.py`.
