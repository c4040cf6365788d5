# A job with a higher total than its export's trained nothing

**Found by** a model that tested the fixes of `start_from`, and wrote none of them. No release had the bug.

**How it showed.** A script exports after the loop of its last phase, at step 6. The next job starts from that, with a
total of 12. It ended at step 6 with status 0. 0.4.0 trained it to step 12, as a rerun does.

**Cause.** A loop that had ended kept its last step as its total, so that one which `job.stop()` had ended would not
reopen. That also overruled a total which the script had raised.

**Fix.** The export holds the total that was asked for. A higher one counts as it does in a rerun.

**Test.** `test_the_last_phase_may_go_on_to_a_higher_total_but_not_with_batches_of_another_size`, in
`tests/pytorch/test_exports.py`.
