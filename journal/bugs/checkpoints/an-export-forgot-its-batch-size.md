# A job that started from an export with another batch size skipped or repeated samples

**Found by** an independent model tester (scripts2-5).

**How it showed.** After sample 159, the second job went on at 320, or at 80, and exited 0.

**Cause.** An export held the count of batches, but not the samplers that had cut them.

**Fix.** It holds both, and the job is refused as a rerun is. So is a process whose first loop is a later one than the
export's or the checkpoint's, which had nothing to compare with.

**Limit.** An export of 0.4.0 and another program's folder do not say how their batches were cut. With `batches=`, or
another `step=`, the script says where to go on.

**Test.** `test_the_last_phase_may_go_on_to_a_higher_total_but_not_with_batches_of_another_size`, in
`tests/pytorch/test_exports.py`.
