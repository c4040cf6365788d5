# A job that started from an export skipped a batch

**Found by** an independent model tester (saves-9).

**How it showed.** A batch whose replica had died just before the export was never trained.

**Cause.** The key `batches` is one number, and counted that batch as used.

**Fix.** The bookmark lists the batches that are yet to be dealt again.

**Tests.** `test_a_batch_that_was_yet_to_be_dealt_again_still_is`.
