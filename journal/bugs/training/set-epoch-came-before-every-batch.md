# A data set's `set_epoch` was called before every batch

**Found by** an independent model tester (trainers-13).

**How it showed.** Epochs had about 60 different samples of 96.

**Cause.** The reader called it, since its workers outlived each epoch.

**Fix.** Under Lightning it is never called. Under `Trainer`, accelerate's own method decides, as
the epoch begins.

**Test.** `test_an_epoch_reads_the_data_as_its_hooks_have_left_it_unless_workers_persist`, and
`test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
