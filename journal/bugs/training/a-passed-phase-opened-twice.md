# A phase that was passed without its loop opened twice

**Found by** an independent model tester (clients-k3).

**How it showed.** A rerun with a shorter first phase went on at step 31 with the weights of step 0. A restart under `if
job.step < total:` halved its rate twice.

**Cause.** What the opening lines did was undone only on entering that phase's loop.

**Fix.** It is also undone where that loop is passed. If the loop is never called, the lines before it cannot be told from
those after. So each checkpoint records whether the opening lines changed anything. If they did, a restart goes back one
checkpoint, and a rerun is refused.

**Cost.** Two digests of the state in each phase.

**Tests.** `test_a_phase_that_a_rerun_has_cut_short_does_not_open_again` and
`test_a_restart_that_leaves_out_an_ended_loop_runs_its_phases_lines_once`.
