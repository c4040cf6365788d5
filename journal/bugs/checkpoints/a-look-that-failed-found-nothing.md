# A look that failed reported an empty folder

**Found by** an independent model tester, as upkeep-2.

**How it showed.** Under `agent --user`, the user reached the folder through a second group. A full restart trained from step 0, beside step 40.

**Cause.** The thread that looks took on the user and its first group only. Its `PermissionError` was then reported as a finished look. So was a bare mount point.

**Fix.** The thread takes all the user's groups, by the system call, since the C library's `setgroups` changes every thread. A look that fails, or does not see the files of a job that has trained, gives no answer.

**Test.** `test_a_host_that_cannot_tell_gives_no_answer` and `test_a_look_has_all_the_users_groups_and_the_agent_keeps_its_own` in `tests/agent/test_folder_looks.py`.
