# The caller of a dead host was named

**Found by.** An independent model tester (reports-3, on 0.4.0).

**How it showed.** Rank 0 called a server on another host of the job, which had gone. Rank 0's host was attributed.

**Cause.** An HTTP client's error was taken to be of something outside the job, and any errno but 2 to be the host's
own.

**Fix.** An error is a lead if it names another host of the job. So is one that was raised in a network client, if it
gives another's address or some host never spoke. The network's errnos are nobody's own.

**Test.** `test_rewording_a_failed_call_to_a_dead_host_brings_no_name` and
`test_a_server_on_another_host_of_the_job_may_have_failed` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** A failed call to a name outside the job still names the caller, if every other host waited.
