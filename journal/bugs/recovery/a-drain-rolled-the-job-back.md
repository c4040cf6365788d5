# A drain of every replica rolled the job back, with no save

**Found by** an independent model tester, as site-1.

**How it showed.** With no fault, a cordon or a drain that touched every replica restarted the job from its last checkpoint.

**Cause.** An eviction's own record carried its full restart unless `may_need_a_save` said otherwise, and that listed two of the three ways to need one. A replica on an evicted host was never asked to save in any case.

**Fix.** The [gate](../../one-check-for-every-plan.md) asks for the save before any full restart that no operator asked for. An eviction with no fault waits for it as a stop does. Under a pause nobody can be asked, so it waits for `resume`.

**Test.** `test_an_eviction_of_every_replica_has_one_of_them_save_first` in `tests/virtual/test_planned_work.py`, seen to fail without the fix, and the case.

**Cost.** Such an eviction takes as long as a save. The job trains on during that save, and those steps are trained again: three or four at 0.1 s a step. Holding the job still would gain no time, and needs a change to the ranks' protocol.
