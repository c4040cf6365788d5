# Two more stops that did not end

**Found by** an independent model tester, as tools-t3 and tools-t4.

**How it showed.** With plans paused, a spare free and a rank dead, `stop` neither saved nor ended. And with no spare, a `stop` just before the verdict
on a lost host saved every step, and then left the hosts idle for ten minutes.

**Cause.** [The fix for a pause](a-stop-under-a-pause-saved-nothing.md) asked whether a plan was possible, and not whether one was allowed.
The ten minutes are for a save that may be under way, and only a fatal record cut them short.

**Fix.** A pause counts as a hold once the job is to stop, and survivors are also asked to save where none may sit out. If `resume` would bring only a partial plan,
the job ends only once every step is saved, since that plan would lose none. A host that has timed out now cuts the wait short too, with the same
guards: all is saved, nothing has moved for the stall limit, and a rank is inside a step. The two cases end in 1 s and 22 s.

**Test.** `test_and_though_a_spare_is_free` and `test_a_stop_just_before_the_verdict_on_a_lost_host_ends_the_job` in `tests/decider/test_between_jobs.py`,
seen to fail without the fix, and both cases.
