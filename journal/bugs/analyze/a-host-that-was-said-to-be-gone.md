# A host that was said to be gone was only a lead

**Found by.** An independent model tester, in a reading of the fixes that followed 0.4.0.

**How it showed.** A dead host's log was missing, or cut before the last step, and a peer or a roll call named it. 0.4.0
gave it as the one candidate. After [the fix for missing logs](a-missing-log-cleared-the-hung-host.md), nobody was
named. No release has this bug.

**Cause.** That fix asked only whether a host lacked lines, and not whether anything else spoke of it.

**Fix.** Such a host is the one candidate again. A lost connection counts only if every other rank is seen to wait, or
the peer lost it within a step's time, since peers also lose a host that gives up on a hung rank.

**Test.** `test_a_host_that_is_said_to_be_gone_is_listed_without_its_last_lines` and
`test_a_host_with_no_log_may_have_been_lost_as_it_gave_up_on_a_hung_rank` in `tests/analyze/test_second_hand.py`.

**Costs and limits.** pdsh's "ssh exited with exit code" is no such word. It is printed for a victim too.
