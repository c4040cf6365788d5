# A callback's state in Lightning's checkpoint was lost at any fault

**Found by** an independent model tester (trainers-2).

**How it showed.** A replacement began its average of the weights again, and saved a model 0.066
from DDP's.

**Cause.** Only the module's `on_save_checkpoint` and `on_load_checkpoint` were called.

**Fix.** Every callback that has a load hook gets both, on Lightning's whole checkpoint. The job
keeps what the save hooks add or replace, at any depth. Keeping the whole checkpoint would have
refused any `hyper_parameters` that are not plain data. A checkpoint of 0.4.0 has no such part, so
it calls only the module's hook.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
