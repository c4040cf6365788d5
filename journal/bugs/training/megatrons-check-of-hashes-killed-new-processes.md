# Megatron's check of weight hashes killed every new process

**Found by** an independent model tester, as megatron-4.

**How it showed.** With `--overlap-param-gather`, each replacement died of "Parameter hashes not matching", and its sound host was named.

**Cause.** A load renews only the rank's own shard, and Megatron checks the hashes as its loop begins.

**Fix.** With that check on, the weights are gathered before the loop is entered.

**Test.** `tests/integrations/test_megatron_lm.py::test_it_fine_tunes_with_the_default_batch_and_a_check_of_hashes_in_a_rerun`.
