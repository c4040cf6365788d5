# An exception counted only once its process had ended

**Found by.** An independent model tester (launch-7, leads-1, leads-2).

**How it showed.** With a slow exit handler or a thread that is no daemon, the rank that raised was never named, or was
named for a hang. A bad batch then used up one sound host after another, and none was cleared, since a hang does not
match an exception.

**Cause.** Only an exit made a fault's record. The watcher's own exit handler ran after the script's, and after Python
had waited for threads.

**Fix.** The rank publishes an uncaught exception before Python waits for anything. Its agent records the fault 4 s
later, if the process is still there, and a later signal or status changes nothing. Where the plan would end the whole
job, it waits for that exit, which may be saving something.

**Test.** `tests/agent/test_endings.py`, with real processes that a handler, a thread and an executor keep alive.

**What else was tried, and costs.** Scripts replace `sys.excepthook`, an audit hook slows every call, and pytest sets
`sys.last_value` too, so none of those would do. `threading._register_atexit` is private, but is what
`concurrent.futures` uses. With no grace, every ordinary exit would have raced its plan. A replica's swap now cuts short
an exit handler that takes over 4 s. Under a wrapper script, which may get over its child's failure, an unchanged
script's exception only ends its allowance, so it is named as a hang.
