# Rolling back

A rollback used to mean `stop`, which first saved the bad state, and then moving folders by hand. It is now [one command](../docs/planned-work.md#rolling-back).

**The plan names a step, and the folder finds it.** The ledger knows only some of this job's checkpoints, none of an earlier ledger's, and not which were pruned. So the rank that prunes tells what it keeps, heartbeats carry that, and the request is checked against it. Recording the list would have taken a second record for each checkpoint.

**It holds until the ledger has a checkpoint from after it.** The plan's `restore` is still the latest checkpoint, and `View.goes_back_to` overrides it. So a second full restart, half-way through, goes back too. The ranks then report what they loaded, as they already did after a `break`.

**If the checkpoint has gone, the job ends.** That can happen in the second between the check and the plan. Going on from the latest would train on the state that the operator has just called bad.

**Nothing from before it is pruned,** including what it went back to. So an operator can try again with another range.

**A skip renumbers.** The job still counts batches from 0, and only the numbers that the script sees have gaps. So dealing and shares are as they were. The first step after a rollback is saved, so that a later job has the gaps too. That step is neither compared with the checkpoint's record of it, nor given its kept mean.

A stream has no numbers, and skipping its items would need a count for each replica. That is refused, and left.

The simulated rank cannot roll back, so neither the fuzzer nor the audit tries one. `tests/pytorch/test_rollback.py` does on real processes.
