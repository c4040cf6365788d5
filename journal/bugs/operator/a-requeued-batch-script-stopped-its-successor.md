# A batch script that outlived its requeue could stop the new run

**Found by.** A review of what a paused or replaced process can still do. It was not seen on real Slurm.

**How it showed.** With Slurm's stand-ins, a script whose `srun` had ended stopped the job and removed the mark, though Slurm
showed a later restart running.

**Cause.** A requeued job keeps its id, which is all that the script compared.

**Fix.** It does neither if Slurm shows the job running with more restarts than its own `SLURM_RESTART_COUNT`.

**Test.** `test_a_script_that_outlived_its_requeue_leaves_the_new_run_alone`.

**Costs and limits.** A script that reaches the coordinators and not Slurm cannot tell.
