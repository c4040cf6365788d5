# Dumps cannot tell the ends of a send apart

**Found by** the project's own benchmark (K60). **It is open.**

**How it shows.** From dumps alone, a GPU that dies in a send or a receive is ambiguous with the other end.

**Why no fix is possible.** Both dumps show the transfer begun and not completed, whichever end died,
and so would a dead path between them. In a collective, a third member's completing it tells; a pair
has no third. Ambiguous is all that the files prove. A kernel log settles it.

**Test.** `test_a_gpu_that_dies_in_a_send_is_told_from_the_other_end` in `tests/analyze/test_open.py`, expected to fail.
