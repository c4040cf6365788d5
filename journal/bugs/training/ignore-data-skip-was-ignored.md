# `ignore_data_skip=True` was ignored

**Found by** an independent model tester (trainers-20).

**How it showed.** The first five steps' batches were skipped.

**Cause.** The place in the data followed from `global_step` alone.

**Fix.** With that setting the epoch begins at its first batch.

**Test.** `test_trainer_evaluates_each_sample_once_and_resumes_as_it_is_asked_or_refuses`.
