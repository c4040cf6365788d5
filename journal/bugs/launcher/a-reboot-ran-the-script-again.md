# Under Slurm, a reboot ran a script again over its checkpoint

**Found by.** An independent model tester, launch-2.

**How it showed.** The node of the batch script rebooted, and Slurm requeued the job. With `restarts=0`, step 3 was saved
over step 200.

**Cause.** Slurm requeues a job whose batch node comes back without it, whatever `--no-kill` says. The script never asked why
it had started again.

**Fix.** `--no-requeue` would also have ended the promised restart after preemption. So the script leaves a mark while its
job runs, which any orderly end removes. A requeued script that finds the mark gives up, unless restarts are allowed.

**Test.** `tests/operator/test_slurm.py`.

**Costs and limits.** Slurm itself still kills every rank at that reboot. An elastic job then resumes from its last
checkpoint.
