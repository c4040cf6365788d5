# An upload in a thread or a child was taken for a hang

**Found by.** An independent model tester (rules-m6).

**How it showed.** A healthy job got an attributed verdict 50 s into an upload.

**Cause.** [The rule for dormant ranks](hangs-within-an-allowance.md) guessed that such work takes over 5% of a core.

**Fix.** A main thread that waits for a thread or a child is never dormant. A hang in such a wait again gets its whole
allowance.

**Test.** `tests/agent/test_waits.py`.
