# A fault in an epoch's first step put a loader back into the last epoch

**Found by** an independent model tester (training-11).

**How it showed.** After a pause or a kill, a replica read epoch 1's data all through epoch 2.

**Cause.** Own state went back to the last batch that counted, past the lines between the loops.

**Fix.** The job notes the loop of each replica's last batch, and whether lines between loops move
own state. A survivor then goes back only to the loop's start. A new process loads the old state
where it passes the loop before, and runs those lines itself; if they are at the end of a phase, it
does not skip that phase. The path for torchdata's loader follows its source, and has not been run
with it.

**Test.** `test_a_loader_that_the_end_of_a_phase_moves_on_is_moved_in_a_replacement_too`, and the
case training-11 in `tests/bugs/`.
