# Totals that were added up fell short

**Found by** an independent model tester (loops-48, loops-49, K111).

**How it showed.** With `total += 20` in each phase, a restarted job exited 0 at step 60 of 100.

**Cause.** A new process skips the phases that had added to it.

**Fix.** If its first total is just the loop's own share, later ones get the difference. A rerun may have lowered its totals
on purpose, and is refused. So is `enumerate(job.phases(...))`, whose numbers would also name the wrong exports.

**What the fix broke.** An independent model tester found that a later plain total got the difference too, and a rerun's
shorter one was refused (torch-m5, m8). Only a total that the job has already reached is now taken for added up. So a long
later phase still falls short.

**Tests.** `test_totals_that_are_added_up_get_what_the_skipped_phases_had_added` and
`test_phases_that_are_counted_from_outside_are_refused`.
