# A running buffer in no `state_dict` was lost in a full restart

**Found by** an independent model tester (loops-26, loops-27, loops-28).

**How it showed.** Counts ended at 10, 10 and 11, for 40, 20 and 39.

**Cause.** A change through `.data` after `reduce()` was never seen, a phase's opening line could
reset it unnoticed, and a load dropped it if the new process still held None.

**Fix.** Each save compares such buffers with a copy in host memory, which costs their size. A
checkpoint that holds any is read again at the loop's top, and a load fills a None.

**Test.** `test_a_checkpoint_has_a_buffer_that_changes_only_through_data_after_the_passes` and
`test_a_buffer_that_grows_keeps_no_repeat`.
