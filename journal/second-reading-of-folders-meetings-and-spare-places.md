# A second reading of the changed tests of folders, meetings, kernels and spare places

By a model that wrote none of the change.

| Test | The change | As strict? |
|---|---|---|
| `test_a_rollback_after_the_end_finds_its_checkpoints_best` | It asked that the file never go. It now asks for its contents after the rollback | Yes. It was an expected failure, and now reads real files for two checkpoints. On real processes, a `Trainer` that went back to an earlier checkpoint loaded its best one |
| `test_a_new_job_may_have_a_new_folder_but_its_last_may_not_have_emptied` | It sets `last_saved` in place of the view's `last_folder` | For the rule, yes, with more cases. It no longer shows that the folder's path picks the entry. `test_a_job_is_told_what_each_earlier_one_saved_last_whatever_has_run_since` has the table, and a real site showed the rest: see below |
| `test_a_restored_ledger_still_knows_that_the_folder_held_a_checkpoint` | The table in place of `last_folder` | Yes. It also pins the checkpoint |
| `MemoryDisk.refresh` | Does nothing | Yes. That model's listings never lagged, and `Lagging` has its own tests |
| `test_a_zombie_that_begins_to_train_leaves_a_later_lineages_records` | More folders | Stricter. Earlier ones must go, and epochs compare as numbers |
| `test_collectives.py` | A barrier before the trainer must be "met", with the early barrier stubbed | Stricter on the route. The stub proves no wait, which a job's test does. Two bugs lay beneath it, and `test_early_barriers.py` now covers them |
| `test_standby.py`, two tests with an early and a late fault | The early one expects a shorter step | Yes. The late one keeps the old figure |
| `test_a_share_that_is_lost_as_the_step_ends_is_computed_while_the_group_forms` | Its earlier fault is at 28 s, and was at 23 s | Yes. The bounds are the same, and it needs a fault that costs a second round. The group still has time to form first |
| `test_a_standby_that_shares_makes_steps_shorter_until_it_is_needed` | 10.0 s for 11.6 s | Yes. It is as exact, and the batches are still counted |
| `tests/rank/exhaustive.py` | A `room` mode, and an offer no longer says that its share may grow once a deal is taken | Yes. The second is what the real loop does. Without `room`, no move is left out. With it, faults begin only after the first step, and the tests walk at random |
| `tests/rank/model_rank.py` and `model_batches.py` | They carry out `Fill` | Yes. A replica's ranks must get the same answers, now with what they have filled. That is left out only in a first attempt |
| `test_fused.py` | It asks what `hashes` leaves out, where it asked `takes`. A copy names its kind | Yes. It asks the code that runs, and a copy that was left out would fail the test |

## On real processes

| Run | Result |
|---|---|
| Two-stage pipelines in float64 that fill spare places, with and without a standby. 340 steps, with 98 replicas sitting out after kills and freezes at random moments, some in one step | Within 2e-16 of plain PyTorch |
| Megatron-Core, three replicas of two stages, with dropout, through 13 such losses | As one replica with no fault |
| Megatron-LM with experts and two stages, through a kill | Within 2e-8 of torchrun |
| A model with empty, tied, strided, frozen, unused, complex and `channels_last` tensors, of four types | Within 2e-6 of plain PyTorch. Two planted gradients and five planted weights were all found |
| A site whose folders and ledger 0.4.0 wrote, under `--user` | Each job resumed. A moved folder was refused at its old path, and resumed at its new one. A copy and `--fresh` worked |
| There, a `Trainer` that broadcasts at each step, through all three steps of a change of credentials, and then a killed lead | It finished, with each line of its log once |
