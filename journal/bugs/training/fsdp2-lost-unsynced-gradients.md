# FSDP2's unsynced gradients were lost

**Found by** an independent model tester (loops-5, loops-6).

**How it showed.** A loop that accumulated over four steps lost three batches of four.

**Cause.** FSDP2 keeps such gradients beside its unsharded parameters, where no rewind, twin or
checkpoint saw them.

**Fix.** The loop is refused at its first `reduce()`, with the line to change. Rewinding them would
have mended the run with no fault, but they are each replica's own and never averaged, so a kill
would still lose batches that had counted.

**Test.** `test_gradients_that_fsdp2_has_not_synced_are_refused`.
