# `Seq2SeqTrainer` counted a sample twice

**Found by** an independent model tester (trainers-22).

**How it showed.** `compute_metrics` got 14 rows of 13.

**Cause.** That trainer's gather does not cut a batch that was filled.

**Fix.** It is given the gather that does. DDP has 18 rows there.

**Test.** `test_trainer_evaluates_each_sample_once_and_resumes_as_it_is_asked_or_refuses`.
