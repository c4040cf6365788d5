# A replica's ranks all drew the same noise

**Found by** an independent model tester, as scripts2-8.

**How it showed.** Under FSDP2 and a global batch, 128 samples got 64 different time steps, though the script had seeded each rank otherwise.

**Cause.** Each batch's seed had no part for the rank.

**Fix.** As a loop begins, the ranks of an FSDP2 mesh or a DDP group compare their seeds, and those that differ get different seeds for each batch.
To go by all ranks' seeds would have parted tensor-parallel ranks that were never seeded, and to go by the mesh alone, ranks that draw a whole batch
and take their slices. A script that divides a batch by hand still draws alike. A run that such a script resumes from 0.4.0 draws otherwise from then
on.

**Test.** `test_ranks_draw_apart_only_if_they_divide_a_batch_and_were_seeded_so`.
