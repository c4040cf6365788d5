# A start was refused for want of spares while one was ready

**Found by** an independent model tester, as tools-b3.

**How it showed.** A spare was added with `spares add`. `start` with the unchanged file was then refused, `status` showed a ready spare, and `spares add` said that the job had it.

**Cause.** A file gives the next job's whole pool, and neither the manual nor the refusal said so.

**Fix.** The refusal names the ready hosts that the file does not list, and says how to use them. The manual says when added spares carry over.

**What was rejected.** Keeping them. Under a scheduler the last job's hosts may by now be somebody else's.

**Test.** `tests/decider/test_places.py::test_a_start_that_is_short_of_spares_names_the_ready_ones_that_it_does_not_list`.
