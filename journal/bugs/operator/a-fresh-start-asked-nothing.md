# `start --fresh` gave up checkpoints without asking

**Found by.** An independent model tester, tools-k2.

**How it showed.** After a restore, it exited 0 with no terminal and no `--yes`.

**Cause.** It asked only if the ledger knew of a checkpoint, though the folder may know better.

**Fix.** It always asks.

**Test.** `tests/operator/test_refusals_and_texts.py`.
