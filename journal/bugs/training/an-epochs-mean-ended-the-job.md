# An epoch's mean loss ended the job

**Found by** an independent model tester (loops-34, loops-35).

**How it showed.** After one kill, `sum(losses) / len(losses)` raised in the replacement, and then in every full restart.

**Cause.** A process that had trained no step of a loop ran the lines after it.

**Fix.** Each later loop's first step is saved, so a restart seldom begins at a loop's end. That also mends a prune by a
stale cache (loops-44), and a restart that went unchecked (numbers-8). If those lines do raise in such a process, a
replacement starts again with nobody blamed, and from then on its twins wait before a loop's last two steps. A restarted job
goes back one more checkpoint.

**Options.** Never letting such a process run those lines would keep a replica out for good where epochs are shorter than a
start. A made-up committed attempt would repeat the script's logs and exports.

**What failed.** Marking the loaded checkpoint did nothing at first, since the restarted job had saved the same step again.

**Still open.** A rerun cannot go back into another job's checkpoints, and cannot skip lines that may step a scheduler. It
fails, and says what to write.

**Tests.** `test_a_replacement_that_has_no_losses_to_average_does_not_end_the_job` and
`test_nor_does_a_restart_from_an_epochs_end`.
