# A new process with other kernels ended the job

**Found by** an independent model tester (gpu-3).

**How it showed.** A ResNet was refused after a full restart, and each replacement failed its
witness.

**Cause.** Sound kernels were 0.22 apart, and the limit was 0.03.

**Fix.** Witnesses and the check of a resume shake the batch before they conclude. See
[rounding-is-not-a-fault](../../rounding-is-not-a-fault.md).

**Test.** `test_other_kernels_after_a_restart_are_not_taken_for_lost_state`.
