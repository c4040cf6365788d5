# A scheduler that was frozen, or counted in a tensor, was not restored

**Found by** an independent model tester (clients-n5).

**How it showed.** After a restart the rate was cut at step 30, and not 20.

**Cause.** `gc` does not search what `gc.freeze()` has set aside, and tensors and deques were not taken for numbers.

**Fix.** Searches thaw the heap and freeze it again. A probe of our own shows whether the script froze it, since Python may freeze
some objects by itself. Deques and short arrays count in a class that sets rates; a logger's window of losses is its replica's own.

**Tests.** `test_a_scheduler_is_found_though_the_script_has_frozen_its_objects` and
`test_so_does_one_in_a_deque_or_an_array_unless_its_holder_sets_no_rate`.
