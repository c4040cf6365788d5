# Dropout hid that all replicas read the same data

**Found by** an independent model tester (loops-3).

**How it showed.** DDP's sampler was left in, and 240 of 480 samples were distinct. Nothing was refused.

**Cause.** Only gradients that were equal bit for bit counted.

**Fix.** Twins also compare what their streams gave in a loop's first steps. Under a sampler that divides only within the
replica, they compare its arguments and two samples that are read under one seed, so that augmentation hides nothing.

**A wrong guess.** We first took equal items under such a sampler for proof, and refused three of our own tests, whose
replicas use equal indices into different data. Equal items count only if a twin's repeat gives the same gradient, which
shows that `job.replica` plays no part.

**What the fix broke.** An independent model tester found that own data sets were refused if their samples had slots, or were
indices for `collate_fn` (torch-m11). A whole collated batch is now compared.

**Tests.** `test_equal_items_are_refused_behind_dropout_unless_each_replica_takes_its_part`, and the case `default_sampler`.
