# A post that had expired at a majority was refused

**Found by.** An independent model tester (ledger-r6).

**How it showed.** One coordinator still held a fatal post that the others had expired. Its repeat got 503
everywhere.

**Cause.** The fix for [repeated posts](../ledger/a-repeated-post-convicted-again.md) waited for the holder to pass it
on, and expired batches are not fetched.

**Fix.** A batch that has expired here counts as held. That [lost posts](an-expired-post-counted-as-held.md), so a repeat now
has the batch fetched back instead.

**Test.** `test_a_post_that_has_expired_here_is_not_acknowledged_until_it_is_held_again` in `tests/store/test_core.py`.
