# train.sbatch stopped the last task of a job array

**Found by.** An independent model tester, tools-q5, on real Slurm daemons.

**How it showed.** Runs were chained by `--array=1-2%1`. While the second trained, another submission stopped it with no checkpoint.

**Cause.** An array's last task has the array's own id, for which `scontrol show job` prints every task. The script found
`JobState=COMPLETED` in the first one's record.

**Fix.** One function reads Slurm's record of a job, and keeps only that of the id. The four other readers had the same mistake. So did
`scancel`, `squeue` and `scontrol requeue`, which take that id for the whole array, and now get `ARRAY_TASK`.

**Test.** `test_only_a_job_that_is_known_to_be_over_is_stopped`, and tools-q5.

**What the first fix broke.** A job that an array's task submits inherits that task's variables, and so requeued its submitter (tools-s1).
They now count only if the array's id is the job's own: `test_it_requeues_neither_its_whole_array_nor_its_submitters`.
