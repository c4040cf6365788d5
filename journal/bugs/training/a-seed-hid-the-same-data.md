# A seed or a tally hid that replicas read the same data

**Found by** an independent model tester (clients-n2).

**How it showed.** With `torch.manual_seed(step.batch)` in the block, 640 samples were trained on, of which 320 were distinct.

**Cause.** Any read of `step.batch` [excused equal items](a-shared-stream-beside-the-batch.md), and so did any other own object.

**Fix.** `step.batch` is no excuse in a block that seeds PyTorch anew, unless the loop reads a `job.sampler`. A `Counts` is one only
if it differs between replicas in more than its fractions. Four steps are compared, since the first seed may be the one that was set before.

**Cost.** A script that seeds so, indexes its data by `step.batch` and also shares a stream on purpose needs `checked=False`.

**Tests.** `test_neither_a_seed_nor_a_tally_hides_equal_items`.
