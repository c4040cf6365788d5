# A stream overrode the script's seeds

**Found by** an independent model tester (loops-1, loops-51).

**How it showed.** With no fault, ranks that were seeded alike shuffled all samples and took a slice each, and lost 25 of 96
in every pass. Two ranks of one replica read different batches in 40 of 40 reads.

**Cause.** All three global generators were seeded from PyTorch's initial seed and the replica's number, and anew for each
item.

**Fix.** Each generator's seed is a hash of that generator's own state at the script's first attempt. It is set once for a
pass and runs on, so a seed that the source sets holds too.

**Cost.** Replicas that are seeded alike and shuffle the whole data set now read alike, as under DDP, and are refused. A pass
that an older checkpoint is in ends under the old seeds.

**What the fix broke.** An independent model tester found that replicas that seed only in the block, by `step.batch`, read
the same data (torch-m2). The seeds are now taken at the first attempt's first read.

**Tests.** `test_ranks_that_seed_a_generator_alike_draw_alike_from_it_and_from_no_other`,
`test_a_seed_that_the_source_sets_holds_through_its_pass` and
`test_a_pass_that_format_4_began_ends_in_the_order_that_it_had`.
