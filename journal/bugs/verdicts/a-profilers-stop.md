# A profiler's brief stop ended an allowance, and restarted a wait

**Found by.** The developers, by reading.

**How it showed.** A rank 200 s into an allowance of 600 s was stopped for a second, and was reported as still for 201 s
with no allowance, which is enough to name its host. A rank that had waited for 40 s, with three such stops, was
reported as waiting for 10.

**Cause.** A stopped process shows no wait and no allowance. Its stillness still ran from its last move, and its waking
was taken for a new wait.

**Fix.** While it is stopped, its stillness counts from the stop, or from the end of its allowance if that came first.
When it runs again, its wait counts on without the stop.

**Test.** `tests/agent/test_profilers.py`. Not run with a real profiler.

**What else was tried, and costs.** Counting the stop into the wait was rejected: a job that a scheduler had suspended
for minutes would wake with every wait overdue.
