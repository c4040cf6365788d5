# A job that was preempted with a grace time was not requeued

**Found by.** An independent model tester, launch-8.

**How it showed.** It ended as FAILED, with "srun has ended".

**Cause.** By `slurm.conf(5)`, the grace time begins with SIGTERM to the steps alone. The script then exited by itself,
before Slurm could requeue it.

**Fix.** Before it gives up for any reason, the script asks Slurm whether the job is preempted. If so, it stops the job and
waits.

**Test.** `tests/operator/test_slurm.py`.

**Costs and limits.** The nodes idle for the rest of the grace time.
