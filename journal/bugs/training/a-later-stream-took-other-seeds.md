# A later stage's stream took the wrong seeds

**Found by** an independent model tester (clients-q6).

**How it showed.** Replicas that were seeded alike shuffled a second stage's data apart, and lost 20 of 80 samples in each pass.

**Cause.** Each process fixed a stream's seeds at its own first attempt, and they were saved only from the first read.

**Fix.** They are saved from the first step. A generator that has just been seeded as the first read's attempt begins gives a new one.

**What the fix broke.** It first looked at the read itself. An independent model tester found that a block's `random.seed(step.batch)` then
parted the replicas' shuffles (torch-s8). Looking at the top was not enough, since the last block's seed may be unused. So only a seed that
was set between blocks counts.

**Options.** Taking all at the first read would part replicas that are seeded only at the top, since a replacement has drawn less by then.

**Limit.** If the script draws between that seed and the read, the first step's seed stands, as the manual says.

**Test.** `test_a_later_stages_stream_shuffles_alike_in_replicas_that_are_seeded_alike` and the test after it.
