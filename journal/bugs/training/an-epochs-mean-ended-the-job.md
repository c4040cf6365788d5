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

**A rerun.** Going back into the earlier run's checkpoints would train a finished epoch again under another script, and replace
its exports. Skipping the phase at once would ignore a raised total, or a new export. So a writer now notes beside a loop's last
checkpoint that the rest of its phase changed nothing. If those lines raise in a rerun, it restarts and leaves that phase out.
This costs the writer two digests in each phase.

**Still open.** Where those lines did change state, as by stepping a scheduler, nothing saved holds the result: that takes a second
checkpoint of one step. And after a first phase, `total += n` over `[20, 30]` asks for 20 and then 30, just as plain totals do, so
skipping it could train too few steps in silence. Both still fail, and say what to write
(`test_a_rerun_from_an_epochs_end_can_print_that_epochs_mean_loss`, an expected failure).

**Tests.** `test_a_replacement_that_has_no_losses_to_average_does_not_end_the_job`,
`test_nor_does_a_restart_from_an_epochs_end` and `test_a_rerun_leaves_out_an_ended_epoch_whose_mean_loss_it_cannot_print`.
