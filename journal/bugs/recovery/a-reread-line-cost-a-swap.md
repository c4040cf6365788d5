# A fatal line that was read twice restarted a sound replica

**Found by** the audit (`scope`), with `--failures 165 --seed 530109 --only one-spare`.

**How it showed.** A record was noted, its agent was killed within a second, and its host was released. The next agent found the line in its
backlog, so the host was swapped out for a test.

**Cause.** An agent notes how far it has read once a second. Its successor repeats the rest, and cannot tell that from a second fault.

**Fix.** It also does so right after a new fatal record. Comparing the line with the remembered one would hide a real second fault in the same words.

**Test.** `test_a_fatal_line_is_bookmarked_by_the_time_that_it_is_heard_of` in `tests/agent/test_host.py`, seen to fail without the fix.
