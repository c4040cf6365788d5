# A later start hid the failure before it

**Found by.** An independent model tester (rules-m1 to rules-m4), in the fixes for earlier starts and for accusers.

**How it showed.** A retry that found its port taken got the master named, and an ECC error dropped. An eviction was
dropped once its pod had a successor, and `--previous` logs once the new containers had begun. Two sound witnesses
were said to have started again.

**Cause.** Each fix took the sign of a later start for proof that the job had gone on. The property test adds earlier
starts and no later ones, so it could not show that.

**Fix.** A launch with no step ends the one before only by a rank's own fault, and a hardware error before it stays a
candidate. An event is past only if the other pods began after it too. With no steps, new containers must show a
failure. A host that completed NCCL's start-up is no latecomer.

**Test.** In `tests/analyze/test_placing.py`, `test_a_retry_that_fails_before_any_step_does_not_hide_a_broken_gpu` and
the three after it.
