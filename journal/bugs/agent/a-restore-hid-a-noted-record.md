# After a restore, a noted fatal record was not told again

**Found by** an independent model tester, as tools-k9.

**How it showed.** Every command showed the host as sound, while `start` refused it.

**Cause.** With its first orders an agent repeated a record that had convicted, and not one that was only noted.

**Fix.** It repeats either.

**Test.** `test_a_noted_record_is_told_again_with_the_first_orders` in `tests/pool/test_agent.py`, seen to fail without the fix, and the
case.
