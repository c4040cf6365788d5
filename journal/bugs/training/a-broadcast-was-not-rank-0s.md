# `strategy.broadcast` gave the first replica's value

**Found by** an independent model tester (trainers-4).

**How it showed.** All got the placeholder of a replica that had skipped the work, and training
stopped at step 32 of 72.

**Cause.** The call ignored its source.

**Fix.** A script's broadcast waits for the lead's value. See [the
decision](../../collectives-between-steps.md).

**Test.** `test_all_get_the_leads_value_though_it_comes_last`, and
`test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
