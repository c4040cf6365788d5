# Setting Slurm's first node down ends the whole job

**Found by.** An independent model tester, tools-n10, on real Slurm daemons.

**How it showed.** After `scontrol update state=down` on the batch script's node, Slurm marked the job as failed and ended
every agent. The ledger got no end, so the job read as unheard. On another node, a spare came in.

**Cause.** Slurm ends an allocation whose batch step is killed on a node that still runs, and no trap runs after SIGKILL.

**Fix.** None; it is open, and no code was tried. Nothing inside an allocation can outlive it. The next submission ends the
old job and resumes from its checkpoint.

**Test.** tools-n10, an expected failure of `make test-bugs`. CI has no Slurm.
