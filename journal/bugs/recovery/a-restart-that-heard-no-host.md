# A full restart that was planned with no host heard passed over saved checkpoints

**Found by.** An independent model tester, as a lead after core-s1. We showed it on real processes, and so did another tester, as core-t2.

**How it showed.** Three coordinators were cut off from every host, and not from each other. The job trained on and saved step 40. `firstfault restart --full` was recorded at once, with no checkpoint to load.

**Cause.** A plan names the last checkpoint that its coordinator has heard of. One that hears no host turned such a request away only if a peer heard some. The wait for a silent writer applied only to a verdict's plan, and ran out though no host could answer a look.

**Fix.** No full plan of an elastic job is drafted while no host is heard, whatever calls for it. No host could have been told of it then. An operator's `restart` or `evict` also waits for each writer's next heartbeat, as a verdict's plan does. A request that is still waiting at its time-out fails, and says why.

**Test.** `test_an_operators_plan_waits_to_hear_what_was_saved` and the test after it, in `tests/decider/test_writers.py`. All five cases failed without the fix. On real processes the request now failed during the cut, and a second one loaded step 120.

**Cost.** Such a request takes up to a heartbeat longer, or about 3 s if a writer has just fallen silent. It must be repeated after an outage.
