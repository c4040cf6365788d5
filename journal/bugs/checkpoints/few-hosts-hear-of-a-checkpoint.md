# A rehearsal waited for news that only a few hosts get

**Found by.** A run of 0.4.0's tests under PyTorch 2.11, where one rehearsal stood still until its test gave up. The release of PyTorch and the machine's load
were the first guesses, and neither mattered.

**How it showed.** After "replica 1 has rejoined", nothing. The ledger had the checkpoint of step 5. Three agents had heard that record, and the fourth had not.

**Cause.** A `Checkpointed` record goes only to the writer's host and three others, so that it costs the same at any size. Two things had lost sight of that.

- Whichever replica came first to step 7 brought on the rehearsal's full restart, and waited to hear of the checkpoint. On four hosts or more it might never.
  It would have refused the script after ten minutes or more.
- The coordinators took the lowest replica for the writer. If that one stands by, the next writes, and was told only by luck or with the next record for all.
  Until then it could not prune by the ledger's checkpoint. We found this by reading.

**Fix.** `View.may_write` says once which replicas may be the writer. All of them are told, and only they bring on the restart.

**Test.** On eight hosts, with one replica made to come first, three rehearsals of three had not ended after 90 s, and three of three pass now. On five hosts all four
tries had passed by luck. `tests/decider/test_writers.py` and `tests/run/test_rehearsal.py` hold the two halves.
