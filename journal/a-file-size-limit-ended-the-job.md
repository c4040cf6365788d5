# A limit on file size ended the job

**Found by** an independent model tester (later-8).

**How it showed.** Under `ulimit -f`, a rank that had printed that much ended its waiter, then the
agent, and the job.

**Cause.** The limit applies to the console's copy in memory too, and that write was not guarded.

**Fix.** The job goes on. `run` says that the output was cut, and exits 1. The rest of the output is
still lost.

**Test.** `test_a_limit_on_file_size_ends_no_job_and_the_cut_is_told` in `tests/run/test_output.py`.
