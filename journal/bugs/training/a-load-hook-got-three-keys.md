# `on_load_checkpoint` got three keys, so no new process could start

**Found by** an independent model tester (trainers-15).

**How it showed.** One kill failed the job with a `KeyError` for `hyper_parameters`, and so did each
rerun.

**Cause.** The adapter made up a bare checkpoint.

**Fix.** The hook is given Lightning's own.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
