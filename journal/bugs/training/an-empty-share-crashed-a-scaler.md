# An empty share crashed a `GradScaler`

**Found by** an independent model tester, as steps-7.

**How it showed.** With fewer global batches than replicas, one rank raised at its first update, and its host was named.

**Cause.** A scaler makes its scale when it is first given a loss, and that replica had had none.

**Fix.** Under a global batch, a scaler that needs its scale and has none makes it then.

**Test.** `test_a_scaler_steps_in_a_replica_that_has_never_had_a_batch`.
