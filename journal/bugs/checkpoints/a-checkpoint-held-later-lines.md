# A checkpoint held what the lines after its loop did

**Found by** an independent model tester (clients-k4).

**How it showed.** After `islice` or a `break` from `job.begin`, the checkpoint had the export's rounded weights. Under
`while job.step < total`, a restart stepped a scheduler twice.

**Cause.** Such a loop is left only at its phase's or its script's end.

**Fix.** A loop that had reached its total is marked as closed, and a resume undoes those lines. For another, the save is
declined if the weights' versions have moved.

**Limit.** A change through `.data` moves no version. A digest at each step would cost a pass over the weights.

**Tests.** `test_no_checkpoint_holds_what_the_lines_after_its_loop_did_to_the_weights` and
`test_a_restart_that_leaves_out_an_ended_loop_runs_its_phases_lines_once`.
