# Two more stops that did not end

**Found by** an independent model tester, as tools-t3 and tools-t4.

**How it showed.** With no spare, a `stop` just before the verdict on a lost host saved every step, and then left the hosts idle for ten minutes.
And with plans paused, a spare free and a rank dead, `stop` neither saves nor ends until somebody runs `resume`.

**Cause.** The ten minutes are for a save that may be under way, and only a fatal record cut them short.
[The fix for a pause](a-stop-under-a-pause-saved-nothing.md) asks whether a plan is possible, and not whether one is allowed.

**Fix of the first.** A host that has timed out cuts the wait short too, with the same guards: all is saved, nothing has moved for the stall limit,
and a rank is inside a step. The case ends in 22 s.

**What failed for the second.** We let a pause count as a hold once the job is to stop. The case then saved and ended in 1 s. But a held job is ended once
its verdict has timed out, and under a pause ranks often outlive that. Two independent model testers had `stop` kill ranks that were training, saving,
in their last lines or about to resume, three times with no checkpoint (tools-u8, tools-u9, core-u2, core-u4). That lost steps, where the old bug only waits, so it was undone.

**Test.** `test_a_stop_just_before_the_verdict_on_a_lost_host_ends_the_job` in `tests/decider/test_between_jobs.py`, seen to fail without the fix.
`test_and_though_a_spare_is_free` shows [the later fix of the second](survivors-that-were-not-asked-or-could-not-answer.md).
