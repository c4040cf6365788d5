# Checkpoints that no agent saw were skipped, and then deleted

**Found by.** An independent model tester (ledger-f3), in what [the last fix](a-power-loss-forgot-the-checkpoints.md) left.

**How it showed.** Ranks saved steps 60 to 120 while their agents were stopped, or on hosts that keep no disk. After a power loss the
plan named step 30, and the new lineage pruned the rest.

**Cause.** Only the folder knew of them, and a restart loaded exactly what its plan named.

**Fix.** A full plan that answers a reboot, with every replica that held state known to have ended, says `or_later`. Its lineage then
starts from the folder's latest complete checkpoint of that job, and tells the ledger. No old replica can have committed a step after
such a plan, so this loads no fenced rank's work.

**Test.** `test_a_restart_loads_a_checkpoint_that_the_ledger_missed_only_if_its_plan_allows` in `tests/rank/test_folder.py`, one in
`tests/recovery/test_planner.py`, and the case, which failed before. The audit's `restores` lets only such a plan begin later, and only
from a step that it saw applied before the plan. Our first version took any later step, which a reader found too loose.

**Hosts that boot apart.** Another tester (training-g4) had the first host back force the full restart, while the rest were silent. A
step needs the vote of every replica that trains, so one of those being dead is enough, and the others may be silent.
`test_or_after_one_whose_other_hosts_are_not_back_yet` and that case show it.

**What stays.** If no host of the job ever returns, nothing shows that its ranks have ended, so a plan on spares names one checkpoint as
before. Later ones stay in the folder until their steps are done again.
