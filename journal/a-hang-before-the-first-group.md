# A hang before the first group

**Found by** an independent model tester (clients-h6).

**How it showed.** A rank hung between `init_process_group` and the first `new_group`, with no operation before. Nobody was named.

**Cause.** The wait in `new_group` was published only by a process that had already communicated.

**Fix.** It is published as soon as there is a world. It leaves a rank that is starting as it is, so nothing shortens the allowance for start-up. The rules
no longer take a rank that has started to have passed that wait, which holds only for the first meeting.

**Test.** `test_the_wait_for_a_first_group_is_seen_and_ends_no_start_up` in `tests/run/test_threads.py`, seen to fail without the fix.
