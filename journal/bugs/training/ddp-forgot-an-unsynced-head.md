# DDP forgets a head that only steps before a restart used

**Found by** an independent model tester (clients-t9).

**How it showed.** DDP within a replica had `find_unused_parameters=True`, and summed three steps under `no_sync`. After a full restart within that sum,
its ranks ended with different models, and the job exited 0.

**Cause.** The carried gradients come back, but not the reducer's record of which parameters were used since it last averaged.

**What failed.** We gave two ranks loaded gradients of 0 and 1, which DDP should make 0.5.

| Attempt | Result |
|---|---|
| Set the record through `_get_local_used_map` | 0. That is only the copy which DDP fills as it averages |
| Run a backward pass of zeros into each carried gradient | 0.5. But if the script then clears those gradients, the reducer raises "gradient which is undefined" |

The second would end any loop that skips an update and clears at its top, if a head is then unused. That is likelier than this bug, and nothing
takes a mark back. Refusing `no_sync` under that flag would end the many loops that set it and use every parameter.

**The fix, later.** Both attempts tried to repair DDP's record. But the result can be checked instead: after a pass that was to average,
a carried gradient must be equal in all ranks. `state/unsynced.py` compares checksums of just those, and averages any that differ. It costs
a loop with that flag one small all-reduce a step. A review proposed refusing such loops, which this makes needless.

The bug needed no restart. Any attempt that is run again, as in a patrol, comes after DDP has wiped its record. The test is now
`test_ddp_averages_a_head_that_only_earlier_steps_of_a_sum_used`, with both cases.
