# A word in a host's name changed the answer

**Found by.** An independent model tester (reports-19), and then the property test.

**How it showed.** The Xid of `gpu-b-1` was taken to be from `journalctl -b -1`. `rerank-19` gave its file a rank,
`kernel-tune-3` made a kernel log of its output, and kubectl's label for `train-1` was dropped.

**Cause.** Words were searched for in the whole path, and a collector's label was doubted like a guess.

**Fix.** Known hosts' names are taken out of a path before it is read, and a collector's label may be any word.

**Test.** `tests/analyze/test_reported.py`, `other_names` in `tests/analyze/test_additions.py`, and
`test_a_pod_may_be_named_by_a_common_word`.
