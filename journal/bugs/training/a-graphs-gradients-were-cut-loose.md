# Passes that write gradients by address trained nothing

**Found by** an independent model tester (gpu-1).

**How it showed.** 120 steps moved the weights by 0.0, and the job exited 0.

**Cause.** A rewind set `.grad` to None or to a clone, and the passes wrote on to the old memory, as
a CUDA graph does.

**Fix.** A gradient that outlasts passes which never named it is restored in place. Keeping every
gradient that has an alias was rejected by reading: `make_graphed_callables` returns aliases of its
own memory, and adding to one would double it. Such a gradient reads as None, and is attached again
only if later passes write to it and give no other.

**Test.** `test_passes_that_write_gradients_by_address_still_reach_them`, where an alias stands in
for the graph.
