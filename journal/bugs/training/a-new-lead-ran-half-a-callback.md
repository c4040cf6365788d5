# Killing rank 0 crashed each new lead in turn

**Found by** an independent model tester (trainers-14).

**How it showed.** `ThroughputMonitor` raised a `KeyError`. One kill cost three plans and both
spares.

**Cause.** The new lead had never run the opening hooks as rank 0.

**Fix.** An opening hook that asked whether it was in rank 0 is run again in a new lead, and its
owner keeps its state. Running them all again would freeze a backbone anew, or restart an average.

An epoch's opening hook may change the data, so it is run again only if a later hook of its owner
fails in the new lead.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
