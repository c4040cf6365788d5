# A plan named a checkpoint that its ranks passed over

**Found by** the project's own review (K29).

**How it showed.** The plan said step 12, and the ranks loaded step 10.

**Cause.** Only the folder knew that a checkpoint was at a `break`, or that the lines after its loop need a step.

**Fix.** A rank that sees such a checkpoint tells which step stands for it. Heartbeats carry that, and a plan names that step.
It may lie before its lineage's first, so pruning resolves it as a restart would.

**Options.** Keeping that checkpoint from the ledger would make `status` and a stop wrong instead, since a new run does load it.
A third field in a checkpoint's name was built first. It turned every `[1,2]` of the history into `[1,2,0]`, which breaks its readers.

**Left.** If every host that saw it is lost before a coordinator has heard, the ranks still go back, and then correct the ledger.

**Tests.** `test_a_restart_after_a_break_loads_the_checkpoint_that_its_plan_names`, `test_nor_does_a_restart_from_an_epochs_end` and
`test_a_plan_may_name_the_step_before_what_its_lineage_has_passed_over`.
