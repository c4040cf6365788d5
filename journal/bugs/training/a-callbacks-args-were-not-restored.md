# An `ExportableState` that keeps its state under `args` was not restored

**Found by** an independent model tester (scripts2-11).

**How it showed.** After a kill, the spare differed from its twins and was blamed.

**Cause.** Only `attributes` were saved.

**Fix.** Any of `args` that has moved from what the script gave is saved too. The others are not, so
a rerun may still change a patience.

**Test.** `test_hooks_see_what_they_see_under_ddp_through_a_kill_of_the_lead_and_a_restart`.
