# Setting Slurm's first node down ends the whole job

**Found by.** An independent model tester, tools-n10, on real Slurm daemons.

**How it showed.** After `scontrol update state=down` on the batch script's node, Slurm marked the job as failed and ended
every agent. The ledger got no end, so the job read as unheard. On another node, a spare came in.

**Cause.** Slurm ends an allocation whose batch step is killed on a node that still runs, and no trap runs after SIGKILL.

**Fix.** We had held that nothing inside an allocation can act on this. A bare job showed otherwise: the other nodes' tasks get SIGTERM,
and have all of `KillWait`. So the two that stand in for the script ask Slurm whether it was killed and its node is down. They then end
the job as failed, and requeue it if `restarts` allows, as Slurm does after that node's reboot. It trains again within 30 s, with nobody blamed.

**What is open, and what was tried.** It goes on from its last checkpoint, since the same SIGTERM ends the ranks. We started elastic ranks
with SIGTERM ignored, started the agents again, and asked for a plain `stop`. A model of four numbers was saved 6 s later. But every child of
a rank then ignores SIGTERM too, and a script with one daemonic `multiprocessing` child never exits. That was not kept.

**Test.** `test_another_node_requeues_a_job_whose_first_was_set_down`. On real daemons, tools-n10 and
`test_a_job_whose_first_node_is_set_down_is_requeued_and_resumes`. `test_a_job_whose_first_node_was_set_down_is_asked_to_save` is expected to fail.
