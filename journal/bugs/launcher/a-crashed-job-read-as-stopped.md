# Under Slurm, a crashed job read as stopped, and a long one as failed

**Found by.** An independent model tester, in two leads beside launch-8.

**How it showed.** A job that was given up ended as `stopped`, so no `failed` alarm went out. A finished job with over 10,000
records exited 1.

**Cause.** `stop --now` was the script's only way to end a job. And it looked for the job's beginning among the last 10,000
records.

**Fix.** `stop --failed REASON` ends it as failed. A full page with no beginning is taken to begin within this job.

**Test.** `tests/operator/test_slurm.py`.
