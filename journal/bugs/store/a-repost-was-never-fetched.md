# A coordinator never fetched a post whose twin had expired there

**Found by.** An independent model tester (quorum-13).

**How it showed.** A coordinator was cut off while a post was made again. It stayed healthy, and its unmarked searches lacked
the line.

**Cause.** Both posts have one identity, so that a retry counts once. A store could not tell the second from a peer's late
copy of the first.

**Fix.** A post's batch bears the second in which it came, and inventories carry that. What has expired keeps out only posts
that are no later. A store also asks its peers for their whole lists again when a post expires, since it may have stood for a
later one.

**What else was weighed.** With no memory of what has expired, stores would pass a batch around for ever. A new identity for
the second post needs a memory of the first, which a restart loses. Comparing stamps for equality trusts no clock, but two
stores could swap two copies for ever.

**Cost.** A post takes 310 bytes of a gateway's memory in place of 243 (300,000 posts, by `tracemalloc`).

**What that left.** A first post that was stamped far ahead still kept the second out, so [stamps are now compared for equality](a-post-stamped-in-the-future.md).

**Test.** `test_a_post_that_is_made_again_is_fetched_where_its_twin_has_expired` in `tests/store/test_census.py`.
