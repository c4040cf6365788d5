# A change to own state after the block was undone

**Found by** the project's own review.

**How it showed.** A replica that moved on in its data under `if step.committed:` read one batch
twice after a pause or a restart, or stayed in its old file.

**Cause.** Own state was recorded only in `reduce()`.

**Fix.** As for a [batch that is fetched ahead](batch-fetched-ahead-used-twice.md). If a process
dies between `reduce()` and the end of those lines, no process has ever run them, and the state is
as of `reduce()`. Going back to the top of that step would run them, but would use its batch twice.

Lines within the block are run again by the replacement's warm-up, so this leaves those under
`if step.committed:`. Three ways to close it were weighed, and none was built:

- A warm-up that claims to be committed would run them, and with them the script's logs, exports and
  `break`s, on untrained weights.
- A first step that counts without its gradient would move a counter on, but not repeat a
  `set_epoch` that belongs to one step.
- A full restart is right only from a checkpoint that every replica had come past. That needs a mark
  from each replica at each step, a checkpoint that waits for them all, and a new kind of plan. A
  refusal needs the same, or the rerun would load the same gap.

The third can work, and is the fix left to try.
`test_own_state_moves_on_though_its_process_dies_just_after_the_block` is an expected failure.

**Test.** `test_a_change_to_own_state_after_the_block_outlasts_an_attempt_that_is_dropped`, and
`test_own_state_that_moves_after_the_block_outlasts_a_fault_in_the_next_step`.
