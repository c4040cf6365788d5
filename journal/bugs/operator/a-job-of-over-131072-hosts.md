# A job of over 131,072 hosts was refused

**Found by.** K79

**How it showed.** Its file's hostlist passed the limit, though 2,097,152 ranks are allowed.

**Cause.** Jobs and requests shared one limit.

**Fix.** A job's list may have a host for each rank. Requests keep the lower limit, since a coordinator expands them as it
serves them.

**Test.** `test_a_job_may_have_more_hosts_than_one_request_can_name`.
