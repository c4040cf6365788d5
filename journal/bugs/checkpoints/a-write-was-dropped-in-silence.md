# A write was dropped in silence

**Found by** an independent model tester (clients-k8, clients-k13).

**How it showed.** A rerun's first `job.write` wrote nothing, even if the file was gone. So did the last one of a run that
another had taken over from, or whose total was behind the job's.

**Cause.** Each returned False, as for a twin that need not write.

**Fix.** A missing file is written, a run that has lost its folder fails, and the rest say why.

**What no fix can tell.** One script writes `str(job.step)` before its loop, and another its argument. Run with 0, and again from
step 2 with 2, both make the same calls with the same bytes. The first file must be kept, and the second replaced. Watching the
function for tensors fails, since the bytes may be made before the call. Going by whether the script has read `job.step`
[overwrote exports](../training/printed-step-overwrites-export.md). A lost export cannot be made again, so the file is kept. To
say which is meant takes a new argument. `test_a_rerun_writes_its_settings_before_the_loop_but_no_first_state` has that pair, the
second as an expected failure.

**Tests.** `test_a_rerun_that_trains_nothing_claims_nothing_and_says_what_it_does_not_write`.
