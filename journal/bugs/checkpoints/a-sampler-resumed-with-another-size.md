# `job.sampler` resumed with another batch size

**Found by** an independent model tester (clients-k7).

**How it showed.** 171 of 960 samples were never used.

**Cause.** The checkpoint counts batches.

**Fix.** It records the samplers that its loop has read, and a rerun that cuts the same order otherwise is refused.

**Tests.** `test_a_rerun_with_another_batch_size_or_fewer_groups_is_refused`.
