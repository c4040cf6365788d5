# `on_after_backward` saw one replica's gradient

**Found by** an independent model tester (trainers-21).

**How it showed.** A logged norm was 0.681 for DDP's 0.374.

**Cause.** The job averaged after the closure, and DDP within it.

**Fix.** A step's last call of that hook comes once the step is decided. So it may clip, too.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
