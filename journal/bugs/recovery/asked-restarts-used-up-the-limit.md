# Restarts that were asked for used up `max_full_restarts`

**Found by.** An independent model tester's lead.

**How it showed.** An operator ran `restart --full` three times with no checkpoint between. The job's first real fault was then held, since "3 full restarts have reached no new checkpoint". A script's own requests did the same.

**Cause.** Such plans were exempt from both limits, and were left out of the count for `max_restarts` alone.

**Fix.** They are left out of both counts. One that also answers a verdict still counts as a try, since the fault may come back.

**Test.** `test_restarts_that_were_asked_for_leave_a_fault_its_own`, seen to fail without the fix. We did not run it on real processes.
