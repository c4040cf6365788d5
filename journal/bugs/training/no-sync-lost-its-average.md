# DDP's `no_sync` lost its average

**Found by** an independent model tester, as steps-2.

**How it showed.** A replica's two ranks trained different models, since only each round's last batch was averaged between them.

**Cause.** A mask, or DDP's own move of its buckets, was taken for an edit. Earlier batches were then set aside in the middle of the round.

**Fix.** No gradient is moved within a round. After an edit, rounds have one batch, so each pass syncs. See [Rounds of one
batch](../../rounds-of-one-batch.md).

**Test.** `test_a_round_may_clear_at_its_top_and_sync_only_in_its_last_pass`.
