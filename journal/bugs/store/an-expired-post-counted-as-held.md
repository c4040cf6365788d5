# A fatal post was acknowledged and never stored

**Found by.** An independent model tester (quorum-2).

**How it showed.** A host failed again after its first post had expired. The same post got 200, no coordinator held it, and
no verdict came.

**Cause.** [An earlier fix](an-expired-post-was-refused.md) took what had expired for held.

**Fix.** Only what is held is acknowledged. For the earlier bug, a repeat makes a store forget that the batch expired, so it
is fetched back from a peer that still has it.

**Test.** `test_a_post_that_has_expired_here_is_not_acknowledged_until_it_is_held_again` in `tests/store/test_core.py`, which
replaces a test of the opposite.
