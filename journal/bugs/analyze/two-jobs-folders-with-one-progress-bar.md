# Of two jobs' folders, the earlier job's error was judged

**Found by.** An independent model tester (tools-n7).

**How it showed.** Two short jobs left `logs/JOB/HOST.log`, and only rank 0 showed progress. Only that host's old log was left out, so the first job's `KeyError` was the answer.

**Cause.** A later log replaced a finished one only if it had a line of a launch, of NCCL's start or of a step.

**Fix.** It also does if it has a launcher's report of its own, or if the two paths differ only in digits. That covers a host which vanished in the last job.

**The sound twin.** A host may run two launchers at once, and the second's first date may be that of its own end. Where nothing has trained, such a log replaces none.

**Test.** The last two tests of `tests/analyze/test_starts.py`, and `tests/bugs/launch/analyze_two_jobs_without_steps.py`. A first
version put the jobs an hour apart, and two of its three cases passed without the fix.
