# Ray named a dead node, and nobody was named

**Found by.** An independent model tester (reports-27).

**How it showed.** The driver gave the actor's address, and said that its node had died.

**Cause.** That line took no address from the rows before it.

**Fix.** It does. The line alone stays a symptom, or an agent would take it for its own host's record.

**Test.** `tests/analyze/test_reported.py`.
