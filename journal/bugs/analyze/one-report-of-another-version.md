# One report of another NCCL version named nobody

**Found by.** The accuracy benchmark (the rest of K48).

**How it showed.** Only one host logged the mismatch before the job was ended, and the verdict was unattributed.

**Cause.** Only the reporter's own version was read. By NCCL's source, the line also gives the first rank whose version differs.

**Fix.** The reporter and that rank's host are candidates. One report cannot show which of the two is the odd one.

**What is left.** Those ranks count within a communicator. They are used only if the reporter's own number is a rank of its host. In a smaller
group the line does not say who the members are, so nobody is named. The benchmark's lines always say ranks 1 and 0, so it
mostly measures that case. `test_an_odd_version_that_only_another_host_reports` in `tests/analyze/test_open.py` is its expected failure.

**Test.** The last test of `tests/analyze/test_candidates.py`.
