# Setting Slurm's first node down ends the whole job

**Found by.** An independent model tester, tools-n10, on real Slurm daemons.

**How it showed.** After `scontrol update state=down` on the batch script's node, Slurm marked the job as failed and ended
every agent. The ledger got no end, so the job read as unheard. On another node, a spare came in.

**Cause.** Slurm ends an allocation whose batch step is killed on a node that still runs, and no trap runs after SIGKILL.

**Fix.** We had held that nothing inside an allocation can act on this. A bare job showed otherwise: the other nodes' tasks get SIGTERM,
and have all of `KillWait`. So the two that stand in for the script ask Slurm whether it was killed and its node is down. They then end
the job as failed, and requeue it if `restarts` allows, as Slurm does after that node's reboot. It trains again within 30 s, with nobody blamed.

**Saving first.** That went on from the last checkpoint, since the same SIGTERM ends the ranks. We first started elastic ranks with SIGTERM
ignored. But every child of a rank then ignores it too, and a script with one daemonic `multiprocessing` child never exits.

Now `join` sets a handler, which a forked child drops and a started program never has. The rank lives on for ten seconds, and then ends by
that signal unless the job is stopping. Each task starts its agent again, and the two stand-ins ask for a plain `stop` before they requeue.
On real daemons the job saved step 51 within 5 s, and resumed there.

| Other option | Why not |
|---|---|
| The task sends a second SIGTERM when no save is due | A script's own handler may take a second one as an order to exit at once |
| Always start the agents again | After `scancel` they would kill ranks that are saving by their own handler |
| Requeue before the stop | That changes the job's record, by which the other nodes know that the first was set down |

**What it costs.** An elastic rank under this script ends ten seconds after a SIGTERM. And the node is now named as the origin, and tested
before it has a place again, as any other that is set down: the twins are alive to wait for it, and that verdict's plan frees them to save.

**What no script can save.** Slurm signals every process. A loader's workers die of it, and PyTorch then raises in their rank. Blocking the
signal in them brings back the child that never ends. Nor can a save outlast `KillWait`. The job then ends as failed, and is requeued as before.

**Test.** `test_a_job_whose_first_node_was_set_down_is_asked_to_save`, `tests/pytorch/test_sigterm.py`, and on real daemons
`test_a_job_whose_first_node_is_set_down_is_requeued_and_resumes`.
