# A stalled reader of standard error froze `run`

**Found by.** An independent model tester, launch-5.

**How it showed.** Behind a pager, the job read as unheard, and SIGTERM ended nothing.

**Cause.** Log lines were written on the event loop that runs the agents and the signal handlers. `agent` and `coordinator`
had the same writer.

**Fix.** A thread writes to anything that is not a file. The logger waits up to 0.25 s for it, and not at all once it is
behind. With no wait, the last line before `os._exit` could be lost.

**Test.** `tests/run/test_own_failures.py`.

**Costs and limits.** Past 10,000 waiting lines, further ones are dropped and counted.
