# `eval_loss` on an IterableDataset was too high

**Found by** an independent model tester (trainers-6).

**How it showed.** It was 4.202, where the true loss was 2.793.

**Cause.** A short last round had only its own tokens, and each loss was still multiplied by all the
ranks.

**Fix.** Each batch of a round that nothing fills is scaled by its share of the round's samples.

**Test.** `test_trainer_evaluates_each_sample_once_and_resumes_as_it_is_asked_or_refuses`.
