# The next phase's opening lines were undone

**Found by** an independent model tester (clients-t1).

**How it showed.** One epoch added a group, and each opened with `if job.step >= end: continue`. After a rerun with more epochs, the next
one's halving of the rates was lost.

**Cause.** A checkpoint that did not fit at `track` is loaded at the first loop. Here that was a later phase's, whose lines had run for the
first time.

**Fix.** It is loaded as the job's phase ends. If the lines after the left-out loop have changed state that was not yet loaded, the next
loop is refused.

**Cost.** Such a script that adds the same group again, by a flag that it does not track, now gets PyTorch's error.

**Tests.** `test_the_phase_after_one_that_added_a_group_and_is_left_out_keeps_its_opening` and the test after it.
