# A standby trained another replica's samples again

**Found by** an independent model tester (record-6).

**How it showed.** Each replica kept its place in a `Counts`. After one kill, 97 of 330 samples were
trained twice.

**Cause.** Any `Counts` was allowed, and twins agreed on a lent one.

**Fix.** A loop's first step [repeats a batch with other counts](../../any-replica-any-batch.md). If
the gradient moves, a standby is refused.

**Test.** `test_a_standby_is_refused_before_any_update_if_replicas_have_their_own_samples`.
