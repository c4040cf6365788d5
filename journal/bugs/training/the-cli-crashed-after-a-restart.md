# LightningCLI crashed the lead at each full restart and rerun

**Found by** an independent model tester (trainers-17).

**How it showed.** It refused to overwrite its own `config.yaml`, and a sound host got a strike.

**Cause.** The job goes on in one `version_N`.

**Fix.** It may overwrite a file that was not there when the job began.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
