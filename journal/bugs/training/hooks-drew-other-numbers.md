# A hook's random draws differed between replicas, and a sound host was named

**Found by** an independent model tester (trainers-3).

**How it showed.** Replicas trained different layers in 23 of 64 steps, and one was swapped for
wrong gradients.

**Cause.** A check put the generators back in one replica alone, and a replacement never had them.

**Fix.** Both adapters seed the generators by the step or the epoch before each group of hooks.
Tracking the generators would not do, since a hook that draws only in the lead moves them. Lightning
had the same bug.

**Cost.** A hook's numbers are no longer those of a generator that an earlier hook seeded.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
