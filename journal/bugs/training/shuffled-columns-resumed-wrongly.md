# Columns that were shuffled in a dict resumed in another order

**Found by** an independent model tester (clients-q8).

**How it showed.** After a restart in the second pass, 36 of that epoch's 160 samples were never trained.

**Cause.** Only a sequence that was itself an attribute was watched for a shuffle in place, and the sampler's indices were as before.

**Fix.** Sequences in a small dict, list or tuple are watched too, as generators there already were.

**Cost.** A new process opens such a source's earlier passes. Rows that lie deeper are a case of
[a source that carries a place](a-source-carried-a-place-across-passes.md).

**Test.** `test_columns_that_are_shuffled_in_a_dict_are_resumed_in_their_order`.
