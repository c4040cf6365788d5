# A second reading of the tests that changed with exports and the checkpoint folder

By a model that wrote none of the change. It read each diff against 0.4.0.

| Test | What changed | As strict? |
|---|---|---|
| `test_one_from_between_two_phases_...` | It pinned a refusal, and now requires equal weights. | Not at first. The refusal still applies to a folder with no phase, and had lost its only test. It is asserted again. |
| `test_a_rerun_can_print_an_epochs_mean_loss_...` | An expected failure passes, and also checks the rate. A new one keeps the case of a tensor. | Yes. |
| `tests/formats/test_schemas.py` | New. | It replaces no check. It pins only released versions, so the new ones must be recorded before a release. |
| `outage_at_the_start_loses_checkpoints.py --unnamed` | It required a start from step 0. It now requires no step, a failure that names the last checkpoint, and a resume from that. | Stricter. The files must still be whole. |
| `test_a_full_folder_is_resumed_from...` | Replaced by a restart that goes on, and a new run that is refused and changes nothing. | Yes for data. A new run in a full folder used to work, which the changelog lists as a break. |
| `test_no_plan_names_what_a_deaf_writer_may_thin...` | With no look there must be no plan, and the right one must follow a look. | Stricter. |
| `test_it_loads_nothing_later_of_a_writer_that_may_run_on` | It expects `UNSEEN` for a silent writer. | Yes. It is still an exact match, and `or_later` is still false. |
| `test_a_plan_names_no_checkpoint_that_a_deaf_writer_then_thins` | The mock's looks never end, from the start. | Yes, with the same assertion. The old mock let a look end with no mark, which no agent does. It now passes by making no plan, and the test two rows up requires the plan that follows. |
| `test_a_rollback_in_a_scripts_last_heartbeat...` | Each case has one outcome, where one allowed two. | Stricter. A script that ends now prunes by the same call as one that trains. |
| `test_a_rollback_outlasts_a_kill...` | It waits for five later checkpoints, and the old step must stay listed. | Stricter. Both forms wait for the sixth save after the rollback, when the first has been pruned. |
| `last_jobs_checkpoint.py --control` | The fresh start is now the elastic job's. | Yes. The case itself and its checks are unchanged. |
