# A search of the heap broke a data set's thread

**Found by** an independent model tester (torch-u1).

**How it showed.** With no fault, a thread that was in `tuple(generator)` raised `SystemError`, and the job failed. The [search for
chains](a-chain-kept-a-part-in-hand.md) made that likely, but five older searches could do it too.

**Cause.** CPython cannot resize a tuple that has a second reference. `gc.get_objects()` gave it one, and a loop in Python let the thread
run.

**Fix.** Every search lists, filters and lets go in one native call.

**What failed.** With `tee`, 13 of 30 searches still broke a busy thread, against 25 before and none now. We blamed its last buffer, and
padding that changed nothing. Its first buffer is probably among the listed objects, and so keeps all the rest. `isinstance` as the filter
runs a proxy's `__class__` in Python.

**Tests.** `test_a_search_of_the_heap_lets_another_thread_fill_its_tuples`.
