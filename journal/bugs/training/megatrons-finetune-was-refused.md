# Megatron's `--finetune` and `--ckpt-step` were refused

**Found by** an independent model tester, as megatron-5.

**Cause.** Any later iteration in `--load` was taken for a run under torchrun that had gone on from this job, even the one that the job began from.

**Fix.** The job records where it began. That folder is no sign of a later run, unless it is also `--save` and has moved on since.

**Test.** `tests/integrations/test_megatron_lm.py::test_it_fine_tunes_with_the_default_batch_and_a_check_of_hashes_in_a_rerun`.
