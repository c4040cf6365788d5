# Ray's folded repeats turned a shared error into convictions

**Found by.** An independent model tester (logs-9).

**How it showed.** Ray printed one error for the first worker and the last, with `[repeated 5x across cluster]`. Both
hosts were convicted.

**Cause.** The suffix changed the error's signature, and nothing counted the repeats.

**Fix.** A folded error is shared. In a log with folded errors no rank's silence means anything, since its time-out
may be among them.

**Test.** `test_an_error_that_ray_folds_is_shared` and `test_a_rank_whose_time_out_ray_folds_is_not_silent` in
`tests/analyze/test_innocents.py`.

**Costs and limits.** With folding on, a hang cannot be placed. `RAY_DEDUP_LOGS=0` turns it off.

**No fix is possible.** We put the time-outs of five ranks of six through Ray 2.61.0's own `LogDeduplicator`, with each rank silent in turn. It keeps
the first line and the last. The output was the same byte for byte whether rank 1, 2, 3 or 4 was the silent one.
