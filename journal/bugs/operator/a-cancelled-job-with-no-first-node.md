# A job that was cancelled after it lost Slurm's first node never ended

**Found by.** A try of another lead, on real Slurm daemons.

**How it showed.** The first node lost power, and the job trained on. After `scancel`, Slurm freed the nodes, but `status` said "No training host of the job is heard".

**Cause.** Only the batch script recorded a cancellation, and it was gone.

**Fix.** The two nodes that stand in for it stop the job at their SIGTERM, if Slurm is ending the allocation and its first node is down.
Both are asked, since a node that shuts down sends the same signal.

**The lead was wrong.** We suspected that `requeue_if_set_down` could run a script again without leave. On real daemons, a job with `restarts=0` whose first node
was set down ended as failed and was not requeued. Nor was one that was cancelled, by either signal, after that node had lost power.
A requeue does not count against a `restarts` above 0, just as Slurm's own after a reboot does not, and such a script resumes.

**Test.** `test_another_node_ends_a_cancelled_job_whose_first_was_lost`, seen to fail without the fix. On real daemons,
`test_a_job_that_is_cancelled_after_it_lost_its_first_node_has_ended`.
