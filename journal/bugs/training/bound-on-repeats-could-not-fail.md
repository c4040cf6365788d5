# The generated loops' bound on repeats could not fail where every step saves

**Found by** an independent model reader of changed tests (K101).

**How it showed.** It did not show. One recipe in five saves at every step, and passed with any
number of repeats.

**Cause.** When a twin began to confirm the step after each checkpoint, those steps were left out of
the count altogether.

**Fix.** The judge counts passes. Each twin may repeat one batch as a loop begins, and one twin may
after a checkpoint. A step with more takes a fault, at two steps for each as before, or a false
alarm. Those are still three at most, and the log must now name each. So a job with no fault is
allowed no repeat that is not explained.

**Test.** `tests/loops/test_bound_on_repeats.py`.
