# `init` dropped `--observe-only` in silence

**Found by.** An independent model tester (tools-k10).

**How it showed.** A site that was made with `--add-hosts` and `--observe-only` drained a host.

**Cause.** Without `--hosts` there is no job, and each option of a job was left out.

**Fix.** Those options are refused. To write them would mislead too, since each job brings its own policy.

**Test.** `test_init_refuses_an_option_of_a_job_if_there_is_none` in `tests/policy/test_doctor_on_a_host.py`.
