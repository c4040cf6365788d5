# DDP's check of shapes named the host that checked

**Found by.** An independent model tester (reports-4, on 0.4.0).

**How it showed.** Rank 0's host built another model. The other host raised, and was attributed, both by `analyze` and
live.

**Cause.** No pattern knew that this error compares two ranks.

**Fix.** DDP's errors for sizes, strides and counts of parameters are a `size_mismatch`, which blames neither end. The
words were checked against PyTorch's library.

**Test.** Two rows in `tests/logs/lines.tsv`.
