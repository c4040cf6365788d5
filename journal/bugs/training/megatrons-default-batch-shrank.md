# Megatron's default batch shrank by the number of replicas

**Found by** an independent model tester, as megatron-2.

**How it showed.** With no `--global-batch-size`, two ranks trained 16 samples where torchrun trained 32.

**Cause.** Megatron works the default out from its world, which is one replica.

**Fix.** The default, and the evaluation's that follows it, are multiplied by the replicas of the job's first run. A record, `first/origin`, keeps that number. A job that 0.4.0 began has none, and keeps its batch.

**A wrong turn.** The number was first kept by `settle`, whose first value stands for ever. A start that failed on two replicas would then have fixed the batch of the real run.

**Test.** `tests/integrations/test_megatron_lm.py::test_it_fine_tunes_with_the_default_batch_and_a_check_of_hashes_in_a_rerun`.
