# A post that was stamped in the future kept its repeat out

**Found by.** The author of [the fix for repeated posts](a-repost-was-never-fetched.md), who left it open (the rest of quorum-13).

**How it showed.** A post is stamped by a clock that is ahead by more than the retention time. It expires and is made again. A store
that misses the repeat takes it for a late copy of the first, never fetches it, and confirms searches without it. We showed this on the
store's core, and not on real processes.

**Cause.** Stamps from wall clocks were compared by order.

**Fix.** They are only compared for equality. That had been rejected because two stores could swap two copies for ever. So a store now
remembers each stamp that it has dropped, up to one more than there can be coordinators, for as long as it holds or remembers any copy.

**What else was weighed.** Capping the remembered stamp at the store's own time fails where that store's clock is the wrong one.

**Cost.** A retry may have another stamp at each store. Such a post can now be kept for a further retention time for each stamp, where
before only later stamps did that. An expired post takes one more entry in memory.

**Test.** `test_a_post_that_is_made_again_is_fetched_where_its_twin_has_expired[*-1000000]` in `tests/store/test_census.py` failed
before. The test after it checks that copies stop going round.
