# A test of `job.step` skipped a phase's last lines

**Found by** an independent model tester (clients-q1).

**How it showed.** A phase opened with `if job.step >= end: continue`, or `break`. After a restart from that loop's end, its scheduler
was never stepped. A rerun of the finished job replaced the right export with a wrong one.

**Cause.** A phase that left the state as it was loaded was taken for sound, and a `break` was not looked at.

**Fix.** A writer notes beside a loop's last checkpoint whether the rest of its phase changed shared state. If it did, and a new process
leaves that phase with no change, a restart goes back a checkpoint, and a rerun is refused. With no note, a restart goes back if it can.

**Options.** Refusing with no note too would fail each rerun of an older checkpoint whose script guards only its loop.

**Cost.** Two more digests in each phase, in the writer. A guarded script that dies in those lines trains up to one interval again.

**Left.** A rerun goes on if the earlier run never came to the phase's end, as after a power loss there. A script whose later lines
change nothing then leaves the same folder and makes the same calls, which the two cases of the second test show up to that line.

**What failed.** We refused a rerun that finds no note. The faulty script was then refused, and so was its sound twin, which had only died
in lines that change nothing. We also let a rerun pass over the earlier job's checkpoint. It restarted until we ended it at the twelfth
epoch, loading that checkpoint each time, since a restart's plan names the origin of the rerun's own lineage. To go further would change
which checkpoints the folder lets a job pass over, and we did not try that.

**Tests.** `test_a_restart_that_leaves_an_ended_phase_at_its_top_loses_no_line` and the two after it, of which the last is an expected failure.
