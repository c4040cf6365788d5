# Repeats stepped a hand-written scheduler

**Found by** an independent model tester (clients-n18).

**How it showed.** A decay that is stepped at the block's top cut the rate at step 18, and not 20.

**Cause.** An attempt that did not count left that scheduler's numbers as they were.

**Fix.** It puts them back. Refusing would also have stopped a scheduler that only notes `step.number`.

**Tests.** `test_a_scheduler_that_is_stepped_at_the_top_counts_only_steps`.
