# A write was dropped in silence

**Found by** an independent model tester (clients-k8, clients-k13).

**How it showed.** A rerun's first `job.write` wrote nothing, even if the file was gone. So did the last one of a run that
another had taken over from, or whose total was behind the job's.

**Cause.** Each returned False, as for a twin that need not write.

**Fix.** A missing file is written, a run that has lost its folder fails, and the rest say why.

**Limit.** A file of settings looks just like an export of the first weights, so one that exists is kept.

**Tests.** `test_a_rerun_that_trains_nothing_claims_nothing_and_says_what_it_does_not_write`.
