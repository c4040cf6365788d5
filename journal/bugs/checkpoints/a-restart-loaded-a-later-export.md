# A full restart loaded a later export than the job had begun from

**Found by** an independent model tester (scripts2-10).

**How it showed.** A job began from another's export of step 10. That one exported step 70 to the same folder. After a
full restart, before its first checkpoint, the job trained only 20 of its 80 steps and exited 0.

**Cause.** Nothing recorded which export the job had begun from.

**Fix.** One rank marks the export's step in the checkpoint folder. A restart that finds another step is refused, since
the first export is gone.

**Options.** A digest of the metadata would also tell two exports of one step apart. But it would refuse a script that
converts another program's folder anew at each start, since each save has an id of its own.

**Mended again.** That still loaded another export of the same step, and any if `step=` was given
(`test_nor_does_it_if_the_step_is_the_same`). Each export has a subfolder with a random name, so the mark now holds that.
For another program's folder it holds the step that the folder itself gives.

**Still open.** Another program's folder that is replaced by one of the same step, or that gives none, is loaded.

**Test.** `test_a_restart_does_not_load_an_export_that_has_taken_the_place_of_the_jobs`, in
`tests/pytorch/test_exports.py`.
