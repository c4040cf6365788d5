# A barrier waited for nobody

**Found by** an independent model tester (trainers-9).

**How it showed.** The other replicas trained on the last epoch's labels.

**Cause.** It reached a world of one.

**Fix.** It waits for every replica that trains, from when the trainer is made. See [the
decision](../../collectives-between-steps.md).

**Test.** `test_every_collective_by_any_import_meets_the_other_replicas_or_is_refused`, and
`test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
