# A change to own state after the block was undone

**Found by** the project's own review.

**How it showed.** A replica that moved on in its data under `if step.committed:` read one batch
twice after a pause or a restart, or stayed in its old file.

**Cause.** Own state was recorded only in `reduce()`.

**Fix.** As for a [batch that is fetched ahead](batch-fetched-ahead-used-twice.md). If a process
dies between `reduce()` and the end of those lines, no process has ever run them, and the state is
as of `reduce()`. Going back to the top of that step would run them, but would use its batch twice.

**Test.** `test_a_change_to_own_state_after_the_block_outlasts_an_attempt_that_is_dropped`, and
`test_own_state_that_moves_after_the_block_outlasts_a_fault_in_the_next_step`.
