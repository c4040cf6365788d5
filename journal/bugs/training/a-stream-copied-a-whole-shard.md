# A stream copied a whole shard for each batch

**Found by** an independent model tester (loops-37).

**How it showed.** A rank grew by 1.5 GB for 8 kB of batches. It now grows by 16 MB.

**Cause.** `deepcopy` copies a view's whole storage.

**Fix.** A view of less than half its storage is cloned.

**Tests.** `test_a_slice_is_kept_without_its_shard`.
