# A survivor died of an item that it read ahead

**Found by** an independent model tester (loops-36).

**How it showed.** While its twin was away, a survivor died of an `OSError` that its script catches.

**Cause.** Items for a joiner's witness are read at the step's top, outside the script's `try`.

**Fix.** The error is held for the script's own `next`, and nothing is lent. Nothing is read ahead either, once a block has
been seen to change its source's settings before it reads.

**Not done.** Without reading ahead, a joiner could start only after its twin's passes, and all would wait for a second pass.

**Tests.** `test_an_error_that_is_read_ahead_waits_for_the_scripts_own_call` and
`test_nothing_is_read_ahead_of_a_block_that_steers_its_source`.
