# One pipeline stage turned the checks off for another's spike

**Found by** an independent model tester (numbers-4).

**How it showed.** With two replicas, only the first spike was withheld. The largest weight reached
469.

**Cause.** Each shard has its own review. One that saw a difference but no flag gave up, for the
whole job.

**Fix.** A test's vote now says whose gradient any shard has flagged, and that breaks the tie in
all. We first meant to share each shard's conclusion, but that comes a round after the other shard
has given up.

**Test.** `test_a_shard_that_only_differs_goes_by_the_flag_of_another`.
