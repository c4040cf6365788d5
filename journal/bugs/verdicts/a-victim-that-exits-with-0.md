# A victim that exited with status 0 was named, and the killed host cleared

**Found by.** An independent model tester (launch-1).

**How it showed.** An unchanged script caught its peer's error and ended. The verdict said that it had "exited early".

**Cause.** The exit status was read before anything else, and a finished rank waits on nobody. So it seemed to owe the
very operation in which it had failed. SIGTERM did the same, and victims that sent themselves SIGKILL looked like one
job-wide error.

**Fix.** A rank of an unchanged script that had given up is reported as `failed` however it ends, unless the kernel has
a record of killing it. Heartbeats still give the true ending, so a caught error fails no job.

**Test.** `tests/agent/test_endings.py`.

**What else was tried, and costs.** Changing the ending itself was the first idea, but it would have failed every job
that catches an error and exits 0. A rank that catches a time-out, and is killed with no kernel record before it
completes another operation, is now taken for a victim.
