# After a `break`, a Megatron-Core save held weights of two steps

**Found by** an independent model tester, as scripts2-7.

**Cause.** With `overlap_param_gather`, only a rank's own shard is current between steps. `train` gathered after its loop, which a `break` skips.

**Fix.** `sharded_state_dict()` gathers first, which also mends a save within the loop.

**Not taken.** A gather as the generator closes would also run in a rank that is failing, and turn its crash into a hang. A gather at every step loses the overlap.

**Left.** A plain `state_dict()` after a `break` is stale, as under Megatron alone. It cannot gather, since one rank may call it.

**Test.** `tests/integrations/test_megatron.py::test_a_save_after_a_break_is_of_one_step_and_a_rerun_may_change_the_microbatch`.
