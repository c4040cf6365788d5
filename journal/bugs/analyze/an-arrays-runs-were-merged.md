# A job array's runs were judged as one

**Found by.** An independent model tester, tools-q6.

**How it showed.** Given `slurm-500_1.out` and `slurm-500_2.out`, with undated steps, `analyze` called the first run's host broken.

**Cause.** Only the digits before `_` were taken for the job's number.

**Fix.** The highest task is kept if a rank speaks in two. Always keeping it was the obvious fix, but some jobs run each node as a task.

**Test.** `test_an_arrays_tasks_are_runs_of_their_own_if_a_rank_speaks_in_two`, and tools-q6.
