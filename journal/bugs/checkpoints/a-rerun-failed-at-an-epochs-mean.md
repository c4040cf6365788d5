# A rerun failed at an epoch's mean loss if a scheduler stepped after it

**Found by** an independent model tester (B46).

**How it showed.** A rerun from an epoch's last checkpoint raised in `sum(losses) / len(losses)`, at every restart.

**Cause.** A rerun could leave that phase out only if its last lines had changed nothing, since nothing saved held their
result.

**Fix.** If they have changed only plain values, such as a rate, a scheduler's count or a `Counts`, the writer's note
holds those. The rerun loads them, and leaves the phase out.

**Still open.** Lines that change a tensor, freeze a parameter or step an untracked scheduler
(`test_a_rerun_can_print_an_epochs_mean_loss_before_it_changes_a_tensor`, an expected failure). That takes a second
checkpoint of one step.

**Tests.** `test_a_rerun_can_print_an_epochs_mean_loss_before_it_changes_the_state`.
