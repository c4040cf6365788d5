# No hook ran while the first coordinator was slow, or partly cut off

**Found by.** An independent model tester, clients-k10.

**How it showed.** With 80 ms links, a quarantined host was not drained and nobody was paged.

**Cause.** Only the next proposer delivered, and it had 0.12 s to get a majority's word. Nobody took over from one that was
heard but reached no majority.

**Fix.** A hook waits as long for that word as an action does. Any other coordinator takes over once a hook has been owed for
its time-out and some seconds. A failed first try is noted in the ledger, or all would call a webhook that had asked them to
wait. Follow-ups are taken over after three minutes.

**Test.** `tests/operator/test_refusals_and_texts.py`.

**Costs and limits.** A hook that waits behind four slow ones can be sent twice, under the same id.
