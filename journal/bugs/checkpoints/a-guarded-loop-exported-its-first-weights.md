# A job whose only loop was guarded exported its first weights

**Found by** an independent model tester (clients-n12).

**How it showed.** Pretrained weights were loaded after `track`, and the loop was under `if job.step < TOTAL:`. A restart from its end exported those.

**Cause.** What the lines before a loop do was undone only at that loop, or at its phase's end.

**Fix.** A lone loop now records whether those lines changed the state, as a phase does. If so, and the state has moved by a new
`job.write`, the job goes back a checkpoint, or a rerun is refused. Loading again there would undo a pruning after the loop instead.

**Cost.** Two more digests as a job starts. A file that the script saves by itself is not seen.

**What the fix broke.** An independent model tester found that a rerun was refused for writing its settings under a new name
before its loop (torch-p3). A rerun now only keeps a file that exists, and is refused if it ends with no loop. The first fix also missed
the case itself, whose pretrained weights equal the built ones, so any write to a parameter now counts as a change.

A write before the loop, under a name that is new in each process, also looked like one after it, so a restart went back a checkpoint
(torch-p15). The job now records which lines wrote before its loop. Counting the writes would not do, since a first export is often under
`if job.step == 0:`.

**Tests.** `test_a_restart_that_leaves_out_its_only_loop_exports_what_was_trained` and the test after it.
