# Totals that were added up fell short

**Found by** an independent model tester (loops-48, loops-49, K111).

**How it showed.** With `total += 20` in each phase, a restarted job exited 0 at step 60 of 100.

**Cause.** A new process skips the phases that had added to it.

**Fix.** If its first total is just the loop's own share, later ones get the difference. A rerun may have lowered its totals
on purpose, and is refused. So is `enumerate(job.phases(...))`, whose numbers would also name the wrong exports.

**What the fix broke.** An independent model tester found that a later plain total got the difference too, and a rerun's
shorter one was refused (torch-m5, m8). Only a total that the job has already reached is now taken for added up. So a long
later phase still fell short, in 2 of 26 fresh generated loops.

**The second fix.** After asking for 20, a script that asks for 110 may mean step 110, or 90 more steps. The calls are the same.
But a twin that skipped nothing knows, so each rank's total now goes with its gradient, and a process that has only inferred
its own takes that. After a full restart nobody knows. The reading that the script is seen to name is taken: the same length as
before, a number or a length in the phase's item, a constant of the calling function, or a sum with `job.step`. If it names
both or neither, the job is refused before that loop's first update.

**Options.** Refusing every such total is simpler, but fails a sound cool-down (torch-m5). Running the skipped phases with empty
loops would repeat their evaluations and exports.

**Left.** That refusal. And a computed total that equals an unrelated constant by chance is taken for a plain one.

**What the second fix broke.** An independent model tester found that `done + 10`, with `done` from the last step's number, was refused, and that
the last length outranked a total which the item named (torch-p8). The steps that are left now name a plain total too, and the item comes first.
That in turn cut added phases of 10, 10 and 20 short (torch-p14), since they too ask for 10 and then 30. If a constant names the 20, that is
now a doubt. If nothing does, the two scripts look the same (`test_a_phase_of_twice_the_length_is_not_cut_short_in_silence`).

**The third fix.** Their calls are the same, but their code is not. If each total is a variable that is set once, and is otherwise only
added to with `+=` or printed, every later total is added up, and nothing is guessed. That trains 10, 10 and 20 rightly, and lengths that
nothing names. Any other use of the variable, as in `total += 70 - total`, falls back to the guesses, and so does an attribute or a total that a
helper is given. The two expected failures now stand for those. Marking `step.number` with a subclass of `int` would tell `done + 10` from
them, but would hand that class to every logger, and was not built.

**Tests.** `tests/loops/test_totals.py`, `test_a_replacement_takes_its_twins_total_where_its_own_was_added_up` and the two
after it, and `test_phases_that_are_counted_from_outside_are_refused`.
