# A running total was trusted too far

**Found by** an independent model tester (clients-t2 and t8).

**How it showed.** A rerun with phases of 15, 60 and 60 steps ended at 120, and not 135. After a full restart, `total += length; length *=
2` trained 54 steps for 90. The fix of [added totals](added-totals-fell-short.md) had caused the second.

**Cause.** A rerun was refused only if its short total was already reached. And any `+=` was trusted, though the new process had added 6
where the job had added 24.

**Fix.** A rerun whose running total is just its phase's length is refused. After a restart, that total must be the phase's length above 0,
`job.step` or the variable's value before the phases. Otherwise later totals come from a twin, or are refused.

**Options.** Without the value before the phases, a sum that begins at a warm-up's length would be refused.

**What the fix broke.** An independent model tester found that a total which grows after each loop was refused (torch-u2). Nothing has been
added to it by the first loop, so it is trusted as before.

**Tests.** `test_a_rerun_whose_sum_lacks_a_short_first_phase_is_refused` and the test after it.
