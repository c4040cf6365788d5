# A skipped update's flat gradient was added after a resume

**Found by** an independent model tester (torch-p7). The fix of
[torch-m7](flat-sum-lost-at-a-checkpoint.md) caused it.

**How it showed.** A loop that cannot repeat clears its buffer at the top, and had skipped the
update before a checkpoint. The resumed job applied that gradient.

**Cause.** Any mean that no optimizer had stepped on was taken for a part of a sum.

**Fix.** It is not, if the two steps before it were applied and left the buffer uncleared.

That is a guess, which was wrong for two skips within three steps.
[The script's own clearing](a-cleared-flat-sum-came-back.md) now counts too.

**Test.** `test_the_flat_gradient_of_an_update_that_was_skipped_is_not_added_to_the_next`.
