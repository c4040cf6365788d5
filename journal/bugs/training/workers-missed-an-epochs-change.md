# Loader workers never saw what a hook did to the data set

**Found by** an independent model tester (trainers-1).

**How it showed.** A curriculum trained on the first epoch's data in 24 of 32 steps, and the job
exited 0.

**Cause.** Workers always persisted, and batches were read ahead past an epoch's end.

**Fix.** Nothing is read past an epoch's end. Workers are made anew after each epoch's opening hooks
and after a load, unless the loader asks for persistent ones.

**Cost.** Workers start in each epoch, as under DDP. Under `Trainer`, each replica reads all the
batches of an epoch's first step, to count their tokens.

**Test.** `test_an_epoch_reads_the_data_as_its_hooks_have_left_it_unless_workers_persist`, and
`test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
